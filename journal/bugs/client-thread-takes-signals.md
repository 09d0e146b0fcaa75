# The library's threads take signals that the application has blocked
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** A blocked SIGTERM killed the process.
- **Cause:** The threads inherited the signal mask of the time of `connect`.
- **Fix:** They start with all asynchronous signals blocked.
- **Test:** `test_library_process.py::test_blocked_signal_stays_pending`.
- **Cost:** None.
