# SIGHUP ended a mount without a flush
Status: fixed

- **Found by:** a tester model, by reading the code.
- **Symptom:** closing the terminal of `hlfs mount -f` lost the buffered writes of open files, and left a mount point that gave `ENOTCONN`.
- **Cause:** only SIGTERM and SIGINT had a handler.
- **Fix:** SIGHUP gets the same one, unless it is ignored, as under `nohup`.
- **Tests:** `test_mount_termination.py::test_sighup_flushes_and_unmounts` and `test_ignored_sighup_stays_ignored`.
- **Cost:** none.
