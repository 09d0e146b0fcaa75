# A killed process with buffered writes waits for the end of an outage

Status: open

- **Found by** the developer model, as the cost of [keeping its writes](../killed-writers.md).
- **Symptom.** A killed process ends only when the cluster answers or the operation timeout passes. That happens if it has buffered writes, or if
  a file that it has open for writing has buffered mapped writes.
- **Cause.** To end the process earlier would lose its writes, or let them follow its retry.
- **Failed attempt.** Discarding the writes after 3 s without progress, which [lost data](terminated-writer-loses-writes.md).
- **Test.** `test_faults_exiting_jobs.py::test_killed_writer_of_a_shared_file_ends_in_an_outage`, an expected failure.
