# `sendfile`, `splice` and `copy_file_range` stop at an old size
Status: fixed

- **Found by:** a tester model.
- **Cause:** they use the kernel's size without a request, and a lock did not update it.
- **Fix:** an earlier change: the mount [updates the kernel's size](../kernel-file-size.md) before it answers an open, a lock or a `stat`. That
  entry has the cost.
- **Test:** `test_mount_file_size.py::test_copy_under_a_lock_reaches_the_new_end`.
