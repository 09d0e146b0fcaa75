# A listing can starve while servers lack descriptors
Status: open

- **Found by:** repeated runs of the integration tests on a loaded machine.
- **Symptom:** With 400 clients and 256 descriptors for each server, `hlfs bench` reported one error. In one of eight repetitions, with
  four clusters on four cores, two final listings failed after 60 s because their snapshots were gone. No answer was wrong.
- **Cause:** Not proved. The servers keep closing connections, so the requests of one listing are probably too far apart for its
  snapshot.
- **Test:** `test_faults_resources.py::test_more_clients_than_descriptors_are_served`.
