# A user's mount reads zeros from a truncated file without a name
Status: fixed

- **Found by:** a developer model, by reading the kernel. The test then failed in 3 of 3 runs.
- **Cause:** the mount [lowers the kernel's size](../kernel-file-size.md) by an `fstat` of its own. Without root it could open the file only by
  its path.
- **Fix:** it opens a reader's descriptor through `/proc`. That fails only if no reader has one that the mount may inspect; docs/using/posix.md
  lists that case.
- **Test:** `test_mount_truncated_reads.py::test_reader_of_an_unlinked_file_on_a_user_mount_sees_no_zeros`.
- **Cost:** a scan of the reader's descriptors, only in that situation. Not measured.
