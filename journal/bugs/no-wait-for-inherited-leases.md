# A fault test counted no wait for inherited leases
Status: fixed

- **Found by:** CI, on a loaded machine. It recurred in one of three runs.
- **Symptom:** After six restarts under load, no new leader had counted a wait for its predecessor's leases.
- **Cause:** The test was wrong. It expected the wait after SIGTERM, but a leader has since learned to export its leases, and the successor recalls them. That left two
  kills, each with about 0.7 s in which the load had to change a directory of that server. The failing run had imported over 80 lease tables, and its history was correct.
- **Fix:** The load test keeps its workload and history check, and now requires an import. Two new tests force the wait.
- **Tests:** In `test_faults_leases.py`, `test_new_leader_waits_for_the_leases_of_its_predecessor` asserts a lower bound of the time, which no load can break.
  `TransferLeaseTest.SuccessorOfACrashedLeaderWaitsForItsLeases` asserts the counter.
- **Failed attempt:** Repeating the restarts until the counter rises was rejected in review, because it changes the workload.
