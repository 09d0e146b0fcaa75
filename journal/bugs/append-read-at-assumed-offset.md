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
- **No refusal:** the read of a cached page sends no request. To refuse the `GETATTR` would fail every such read of a log's end.
- **Attempt:** repeating a `READ` that overlaps the end of a divided append, and waiting for its thread, changed nothing.
- **Rejected:** `fuse_notify_store` raises the size before it replaces the bytes. With `direct_io`, Linux 6.1 refuses shared mappings.
- **Cost:** only for files that are open with `O_RDWR` and `O_APPEND`. At a load average above 200, an append and a read of the end took
  5.4 ms instead of 2.6, and the test wrote 510 to 795 records instead of 924 to 1,183.
- **Withdrawn:** holding the lock for a thread of io_uring until it sleeps with no `READ` pending. That reader failed in none of 10 runs on Linux 6.1 with or without the change, so its gain
  is unknown. A reader outside the PID namespace failed in 3 of 8 runs with `GUEST_CPU_COUNT=3`.
- **Rejected for newer kernels too:** `direct_io` with `FUSE_DIRECT_IO_ALLOW_MMAP`. On Linux 7.3, two io_uring reads at the position of such a descriptor both returned the first three bytes
  of a minimal libfuse server's file; without `direct_io` the second returned the next three.
- **Remainder:** a `splice` or `sendfile` since Linux 6.5, io_uring (not observed), and callers that the mount may not trace. Appending with `O_WRONLY` avoids all cases.
- **Proof:** `fuse_fill_write_pages` unlocks the wrong page before any request, and `fuse_splice_read` calls `filemap_splice_read` without one, so the mount learns of neither
  in time. For an untraceable caller, the `GETATTR` of a read equals that of `fuse_file_llseek`, which holds the lock: to wait for the lock deadlocks an `lseek`, and to refuse
  the request fails it. A timeout could tell them apart, at the price of a stall in each `fopen` with "a+". To refuse the append would fail each one that follows another mount's.
- **Tests:** `test_mount_followed_appends.py`, under `scripts/run-on-debian-kernel`. Its case outside the PID namespace is an expected failure.
