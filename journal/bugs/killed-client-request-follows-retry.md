# The kernel sent the last request of a killed client after its retry

Status: fixed

- **Found by** the developer model of the fix for [late writes](killed-job-late-writes.md).
- **Symptom.** A program that uses the library truncated a file in a short partition, and was killed. Its retry rewrote the file at
  once, and the truncation then cut that output.
- **Cause.** The kernel keeps sending the socket buffers of a dead process. A request is valid for 2 s, or longer if it has
  expired before, and nothing delays the end of such a process until then.
- **Fix.** Outgoing sockets have `SO_LINGER` with a timeout of 0, so their last close drops the buffers and resets the connection.
  [Other delays](delayed-request-follows-retry.md) have their own fix.
- **Test.** `test_faults_late_changes.py::test_truncation_of_a_killed_library_job_does_not_follow_its_retry`.
- **Cost.** A reset is not retransmitted. If it is lost, the server keeps an idle connection until its keepalive probe, after 60 s.
