# `hlfs mount -f` ends without a flush when its terminal closes
Status: fixed

- **Found by:** a tester model.
- **Symptom:** SIGHUP or SIGPIPE killed the mount, which lost its buffered writes and left a dead mount point.
- **Cause:** Only SIGTERM and SIGINT had a handler.
- **Fix:** SIGHUP acts like SIGTERM unless it is ignored, as under `nohup`. SIGPIPE is ignored. The same holds for servers and the
  dashboard.
- **Test:** `test_mount_lifecycle.py::test_foreground_mount_flushes_after_losing_its_terminal`.
- **Cost:** None.
