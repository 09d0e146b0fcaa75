# `hlfs mount -f` exited with 0 after its last flush had failed
Status: fixed

- **Found by:** a model, by reading the code.
- **Cause:** only the client's destructor flushed, and it could only log the error.
- **Fix:** the command flushes after the unmount, and exits with 1 after an error.
- **Test:** `test_mount_termination.py::test_exit_status_reports_a_failed_flush`.
- **Cost:** none.
