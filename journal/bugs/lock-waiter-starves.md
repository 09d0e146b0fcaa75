# A waiter for a lock could starve

Status: fixed

- **Found by** a tester model.
- **Symptom.** A holder that relocked at once, or overlapping readers, kept a waiter from ever getting the lock.
- **Cause.** Waiters polled, and the first request after an unlock won. With a queue at the home, Python's `flock` still left it
  every second to run signal handlers.
- **Fix.** The home serves waiters in order (`LockQueue`). Python waits in a second thread, and cancels the wait only if a signal
  handler raises.
- **Test.** `SlowWaiterIsNotOvertakenByTheHolder`; `OverlappingReadersDoNotStarveAWriter`; `test_python_lock_waits.py`.
- **Cost.** A thread for each blocking `flock` in Python. Not measured.
