# A mapped store of a zero can be lost directly after `ftruncate`
Status: open

- **Found by:** a developer model, as the cost of [a fix](bug-extension-erases-remote-record.md). That fix stays, because the former bug
  erased bytes that no other program had changed.
- **Symptom:** another mount writes beyond the size that this kernel knows, within its last page. A program on this mount extends the file
  with `ftruncate`, and at once stores a zero over those bytes through a mapping, without a file lock. While a second process stored to that
  page, the zero was lost in 45 of 100 rounds on Linux 7.3. Before that fix it was lost in none.
- **Not affected:** `fallocate` (0 of 100), a store under a file lock, and a single mount (0 of 2,700 beside concurrent writes).
- **Cause:** until the mount has dropped that page, it takes each zero in its tail for the kernel's own.
- **Failed attempt:** ending that period at the next `READ` of the page. The test passes, but the kernel can zero the page after that
  `READ`: the other mount's record was erased again.
- **Left to try:** end it at a `READ` of the extending thread, which proves that its call has returned. That covers only some orders. Or
  never fill a page beyond the kernel's size, which needs another protection of concurrent readers.
- **Test:** `test_mount_extended_files.py::test_unlocked_zero_over_a_foreign_record_is_stored_after_an_extension`.
