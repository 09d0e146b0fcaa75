# The position after a locked append is too low
Status: fixed

- **Found by:** a tester model.
- **Cause:** the kernel derives it from its own size, and a lock did not update that.
- **Fix:** an earlier change: the mount [updates the kernel's size](../kernel-file-size.md) before it answers an open, a lock or a `stat`. That
  entry has the cost.
- **Test:** `test_mount_appends.py::test_position_after_a_locked_append_is_its_end`.
