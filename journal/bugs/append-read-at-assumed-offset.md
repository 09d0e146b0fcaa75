# A reader gets an appended record at an offset where the file has another one
Status: open

- **Found by:** a tester model, on Linux 6.1 in 4 of 4 runs, and on 7.3 in none of 40. It is a remainder of [an earlier
  bug](append-cached-at-old-end.md).
- **Symptom:** processes on two mounts append with `O_RDWR` and `O_APPEND`. A concurrent reader gets its own mount's record in place of
  the other mount's.
- **Cause:** `fuse_fill_write_pages` copies the record to the size that it assumes, before any request. `filemap_get_pages` takes those
  pages and sleeps on the locked last one. It keeps the others although the mount drops them, and wakes after the size has risen.
- **Partial fix:** only a read that extends beyond the size is exposed, and it sends `GETATTR` first. The mount then holds the inode's
  lock until that call has ended, for at most 2 s. On Linux 6.1, 5 of 5 runs failed before and none of 5 after.
- **Remainder:** the mount must see the call in `/proc`, which excludes io_uring and callers that it may not trace. It could tell
  neither their end, nor a read from an `lseek`, which holds the lock itself. Since Linux 6.5, `filemap_splice_read` sends no `GETATTR`.
  Appending with `O_WRONLY` avoids all cases.
- **No refusal:** the read of a cached page sends no request. To refuse the `GETATTR` would fail every such read of a log's end.
- **Attempt:** repeating a `READ` that overlaps the end of a divided append, and waiting for its thread, changed nothing.
- **Rejected:** `fuse_notify_store` raises the size before it replaces the bytes. With `direct_io`, Linux 6.1 refuses shared mappings.
- **Tests:** `test_mount_followed_appends.py`, under `scripts/run-on-debian-kernel`. Its case with io_uring is an expected failure.
- **Cost:** only for files that are open with `O_RDWR` and `O_APPEND`. At a load average above 200, an append and a read of the end took
  5.4 ms instead of 2.6, and the test wrote 510 to 795 records instead of 924 to 1,183.
