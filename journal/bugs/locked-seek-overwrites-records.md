# `SEEK_END` under a lock gives an old size
Status: fixed

- **Found by:** a tester model.
- **Symptom:** 155 of 21,594 synced records were overwritten.
- **Cause:** the kernel discards an attribute reply that another change of the inode has overtaken.
- **Fix:** an earlier change: the mount [updates the kernel's size](../kernel-file-size.md) before it answers an open, a lock or a `stat`. That
  entry has the cost.
- **Test:** `test_mount_file_size.py::test_seek_to_the_end_under_a_lock_overwrites_no_record`.
