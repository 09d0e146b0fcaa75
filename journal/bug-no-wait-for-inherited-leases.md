# A fault test counted no wait for inherited leases
Status: open

- **Found by:** CI, once, on a loaded machine.
- **Symptom:** After six restarts under load, no new leader had counted a wait for its predecessor's leases. The test ended before its
  history check.
- **Cause:** Not proved. The restarts reset the counters, and a slow election can outlast the leases, so the test is probably at fault.
  A reviewer model found no path that skips the wait.
- **Test:** `test_faults_leases.py::test_new_leader_waits_for_the_leases_of_its_predecessor`, which now reads the counter after each
  restart and checks the history first.
- **Failed attempt:** Repeating the restarts until the counter rises was rejected in review, because it changes the workload.
