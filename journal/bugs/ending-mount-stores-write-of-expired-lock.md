# A terminating mount seemed to store a write whose lock had expired
Status: fixed

- **Found by:** `test_exit_status_reports_a_failed_flush`, once in a repetition that ran in the background under `nohup`.
- **Symptom:** The test pauses a terminating mount that has a buffered write under a lock, restarts the server, and takes that lock on another mount. The paused
  mount should then fail its write and exit with 1. It exited with 0, and the file had the write.
- **Cause:** The mount was resumed before its lock expired, so its answer was right. When the parent of a process group exits, the kernel sends `SIGHUP` and
  `SIGCONT` to a group with a stopped member, and `nohup` ignores the first.
- **Evidence:** A shell that exits during the pause reproduces the symptom each time, also with 0.2.0. The failed test ended 2 s before the lock could
  expire, and 180 to 181 s after the repetition had started. That its shell exited then is inferred from that round duration.
- **Other orders:** 28 runs for each of both releases paused the mount before `SIGTERM` or 0 to 1.5 s after it, with a killed or paused server, and resumed it during or
  after the other lock. The file never changed after that lock was granted.
- **Fix:** The test's mount has its own session, and the test checks the file under the second lock and after the exit.
- **A bug that those runs found:** If the write had already failed when `SIGTERM` arrived, the mount logged the loss but exited with 0, also in 0.2.0.
  It now exits with 1 if an open file has a write error that no `fsync` or writer's `close` has returned.
- **Tests:** That one and `test_exit_status_reports_a_write_that_failed_before_sigterm`.
