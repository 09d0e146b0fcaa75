# The last request of a killed client can follow a retry that starts at once

Status: open

- **Found by** the developer model of the fix for [late writes](bug-killed-job-late-writes.md).
- **Symptom.** A program that uses the library truncates a file in a short partition, and is killed. Its retry rewrites the file at
  once, and the truncation then cuts that output. The same applies if a mount's own process is killed.
- **Cause.** The kernel keeps sending the socket buffers of a dead process. A request is valid for 2 s, or longer if it has
  expired before, and nothing delays the end of such a process until then.
- **Fix.** None was tried. `SO_LINGER` with a timeout of 0 would drop the socket buffers, but not packets in the network or requests
  in a server's queue.
- **Test.** `test_faults_late_changes.py::test_truncation_of_a_killed_library_job_does_not_follow_its_retry`, an expected failure.
