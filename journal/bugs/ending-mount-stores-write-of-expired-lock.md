# A terminating mount stored a write whose lock should have expired
Status: open

- **Found by:** `test_exit_status_reports_a_failed_flush`, once on an overloaded machine. It passed 12 times in the suite, and 96 times with 24 copies on two processors.
- **Symptom:** The test pauses a terminating mount that has a buffered write under a lock, restarts the server, and takes that lock on another mount. The paused
  mount should then fail its write and exit with 1. It exited with 0, and the file had the write.
- **Cause:** Unknown. If the write reached the server before the other mount's lock, the result is right and the test's pause failed. If it arrived
  afterwards, it broke the lock's mutual exclusion. The logs do not show the order.
- **Not ruled out:** That it is new. Write delegations and the lock rows of each client both touch this path. 0.2.0 was not compared, since the failure did not repeat.
- **Checked by reading:** A write records `requires_lock` when it is buffered, and `check_holds_lock` refuses it without the client's lock row.
- **Evidence from the times:** The lock could expire 15 s after the election. The whole file ended 17.5 s after it, although its two later tests take 3.7 s. So the
  second lock probably did not wait for the expiry. A mount that kept running would explain both that and the stored write, but no sender of `SIGCONT` was found.
- **Next step:** Record the file's size directly after the second lock, and repeat the test beside a load.
- **Test:** That one, marked as intermittent.
