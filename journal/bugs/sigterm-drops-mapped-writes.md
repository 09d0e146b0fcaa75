# SIGTERM to a mount drops mapped writes
Status: fixed

- **Found by:** a tester model.
- **Cause:** the mount stopped without asking the kernel for its dirty pages.
- **Fix:** it first writes back each file that is open with `O_RDWR`.
- **Test:** `test_mount_write_completion.py::test_sigterm_flushes_shared_mappings`.
- **Cost:** the stop waits for those pages. Not measured.
