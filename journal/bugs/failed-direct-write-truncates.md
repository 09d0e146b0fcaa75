# A failed `O_DIRECT` write truncates another mount's data
Status: fixed

- **Found by:** a tester model.
- **Cause:** after a failed write beyond its size, `fuse_direct_IO` sends `SETATTR` with that size, which the mount executed.
- **Fix:** the mount refuses a truncation to the kernel's size from the thread whose direct write has just failed, unless its call is
  `ftruncate`.
- **Test:** `test_mount_write_completion.py::test_failed_direct_write_does_not_truncate`.
- **Cost:** none without a failed write.
