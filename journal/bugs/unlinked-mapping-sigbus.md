# A mapping of an unlinked file gets SIGBUS within the size of `fstat`
Status: fixed

- **Found by:** a tester model.
- **Cause:** the mount made the kernel discard each reply with a link count of 0, and with it the size.
- **Fix:** an earlier change: the mount [updates the kernel's size](../kernel-file-size.md) before it answers an open, a lock or a `stat`. That
  entry has the cost.
- **Test:** `test_mount_file_size.py::test_mapping_of_an_unlinked_file_reaches_the_size_of_fstat`.
