# A large write of a killed process can arrive after the process has ended

Status: open

- **Found by** the developer model of the fix for [late writes](bug-killed-job-late-writes.md).
- **Symptom.** A process writes more than 16 KiB in a partition, and is killed and reaped. Another mount reads the former content.
  After the partition the file has the write. If another client has changed the file meanwhile, the write is refused.
- **Cause.** The request is in a socket buffer. The server accepts an expired large write unless another client has changed the
  file, because on a slow link such writes regularly take longer than their lifetime.
- **Fix.** None was tried. An unconditional expiry would make slow links send their blocks several times.
- **Test.** `test_faults_late_changes.py::test_large_write_of_a_killed_job_does_not_arrive_after_its_end`, an expected failure.
