# An earlier mapped store extends a file that another mount has truncated
Status: fixed

- **Found by:** a tester model.
- **Cause:** the home let the writeback of a page extend the file.
- **Fix:** a masked write ends at the current size. The client first flushes the writes that extend the file to its range.
- **Tests:** `test_mount_mapped_writes.py::test_earlier_store_does_not_extend_a_file_that_another_mount_has_rewritten` and
  `MaskedWriteDoesNotOvertakeTheWriteThatExtendsTheFile`.
- **Cost:** not measured.
