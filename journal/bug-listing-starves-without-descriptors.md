# A listing can starve while servers lack descriptors
Status: open

- **Found by:** repeated runs of the integration tests on a loaded machine.
- **Symptom:** With 400 clients and 256 descriptors for each server, `hlfs bench` reported one error. In one of eight repetitions, with
  four clusters on four cores, two final listings failed after 60 s because their snapshots were gone. No answer was wrong.
- **Cause:** The servers keep closing connections: 25,670 in one run. A snapshot expires unless its client confirms it within 10 s, and
  the attempts that failed this way used up the timeout before the client asked the directory's home for a snapshot.
- **Partial fix:** The timeout for restarts now begins with that request. `SlowClusterTest.ListingSucceedsIfEachOfItsRequestsDoesInTime`
  gets the same error without it. A listing can now take longer than its timeout while its requests succeed.
- **Why it is open:** A server can close a new connection before its first request, so nothing bounds the wait of a single request.
  Pausing the accepts was rejected: the backlog would outlast the handshake timeout. The original failure was not reproduced on real servers again.
- **Test:** `test_faults_resources.py::test_more_clients_than_descriptors_are_served`.
- **Other requests:** With the servers and the benchmark on one core, the test's workload took 40 s, and 179 s beside six busy loops. Beside fifty, its setup failed:
  the servers evicted most handshakes, and `mkdir` timed out (151 and 26 errors in two runs). Dropping accepted sockets whose client had left gave 3 errors, and
  also not evicting handshakes gave 44 (one run each). Neither change was kept.
