# A killed process waits for the end of an outage if its writes cannot be discarded

Status: open

- **Found by** the developer model, as the cost of [a fix](normal-exit-discards-writes.md).
- **Symptom.** A killed process ends only when the cluster answers or the operation timeout passes. That happens if its buffered
  writes share a file with those of a running process, or if a file that it has open for writing has buffered mapped writes. It also
  happens if the mount may not trace the process, unless the signal is a SIGKILL for the whole process.
- **Cause.** The write buffer merges the writes of all processes, and the kernel names no writer for a mapped page. The exit code in
  `/proc` requires the permission to trace. To end the process earlier would let its writes follow its retry.
- **Fix.** None yet. A buffer that keeps the writer of each byte would solve the first case.
- **Failed attempt.** Discarding a file's buffer once any of its writers is killed. The test below passes, but the writes of the running
  processes are discarded too, and `test_killed_job_waits_for_writes_that_it_cannot_discard` fails.
- **Left to try.** Give each `PendingWrite` its process, never merge those of two processes, and discard by process without failing the
  file's other handles. That sends more requests for shared files, and does not cover mapped pages.
- **Test.** `test_faults_exiting_jobs.py::test_killed_writer_of_a_shared_file_ends_in_an_outage`, an expected failure.
