# A mapped store of a zero was lost directly after `ftruncate`
Status: fixed

- **Found by:** a developer model, as the cost of [a fix](extension-erases-remote-record.md).
- **Symptom:** another mount writes beyond the size that this kernel knows, within its last page. A program on this mount extends the file
  with `ftruncate`, and at once stores a zero over those bytes through a mapping, without a file lock. While a second process stored to that
  page, the zero was lost in 176 of 300 rounds on Linux 7.3.
- **Cause:** until the mount had dropped that page, it took each zero in its tail for the kernel's own.
- **Fix:** a `READ` of that page waits until the extending call has ended; the kernel cannot zero the page afterwards. If the call stays
  blocked for 40 ms, it waits for that page and will drop it. A readahead then fails, so that the kernel repeats it page by page.
  No zero was lost in 13,500 rounds.
- **Limit:** changes of the same bytes from two mounts still [need a lock](../../docs/using/posix.md#consistency-between-mounts). Without one, a
  store that equals the byte of an outdated page is [not written](mapped-store-of-former-value-is-lost.md). Nor is such a zero if the call was blocked on another page for that long.
- **Failed attempts:** ending the period at any `READ` erased the other mount's record again. Answering the readahead lost about 1% of the
  zeros, because `invalidate_inode_pages2` had passed its first page. With a drop queued behind that reply, 0.5% remained.
- **Tests:** `test_mount_extended_files.py::test_unlocked_zero_over_a_foreign_record_is_stored_after_an_extension` and `ExtendedFileTest`.
- **Cost:** an extension that overlaps both a foreign change and a read of the last page waits 40 ms for each such `READ`.
