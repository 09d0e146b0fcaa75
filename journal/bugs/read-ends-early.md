# A new descriptor reads a false end of the file
Status: fixed

- **Found by:** a tester model.
- **Cause:** a concurrent write of the same mount made the kernel discard the size in the replies to the open.
- **Fix:** an earlier change: the mount [updates the kernel's size](../kernel-file-size.md) before it answers an open, a lock or a `stat`. That
  entry has the cost.
- **Test:** `test_mount_file_size.py::test_new_descriptor_reads_to_the_end_beside_a_writer`.
