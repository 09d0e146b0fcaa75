# The mount discarded the writes of processes that were not killed

Status: fixed

- **Found by** a tester model, as a regression of the fix for [late writes](killed-job-late-writes.md).
- **Symptom.** A job with several threads exited with 0 during an outage of 6 s. Its output was lost, or stored only after the job
  had ended. The kill of a process that merely had a file open discarded another process's mapped writes.
- **Cause.** `exit_group` and `execve` end the other threads with an internal SIGKILL, which the mount took for a kill.
  `WriterTracker` did not record mapped writes, and counted a writer that it could not find in `/proc` as dead.
- **Fix.** A FLUSH is canceled only if a fatal signal other than that SIGKILL is pending, or the process's exit code names a signal.
  Writes are discarded only after that has happened to each of their writers. The writer of a mapped page is unknown, so it never
  counts as killed. A killed process whose writes cannot be discarded waits for them.
- **Test.** `test_faults_exiting_jobs.py`.
- **Cost.** In an outage, a killed process can wait for the operation timeout: see
  [the open bug](killed-writer-waits-for-outage.md). Speed was not measured.
