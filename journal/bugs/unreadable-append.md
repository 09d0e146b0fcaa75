# An unreadable append can get another offset, or interleave
Status: open

- **Found by:** a developer model, as the remainder of two fixes.
- **Cause:** `fuse_write_flags` omits `RWF_APPEND`, and no request has the length of its call. `/proc` has neither for io_uring
  or a caller that the mount may not trace. The mount does not decode the calls of 32-bit programs, and reads [only the flags](aio-append-overwrites.md) of Linux AIO. Such a request equals that of a plain
  write at the end of the file, so it cannot be refused either. With `O_APPEND` nothing is overwritten.
- **Rejected:** refusing each unreadable write at the kernel's size if the file is longer. It would fail the plain `pwrite`s of programs
  that fill one file from several mounts.
- **Failed attempt:** treating such a write as an append. The test passes, but a plain AIO write at offset 0 then landed behind the other
  mount's bytes.
- **Failed refusal:** before each unreadable write at the kernel's size, asking the home whether that range has data. It refused the test's
  append, but equally a valid io_uring write at offset 0. A write that another mount still buffers escapes the check. On a mount in a PID
  namespace, 2,000 sequential writes of 4 KiB took 2.7 to 3.3 s instead of 0.11 to 0.14 (three runs each, under load).
- **Refusal, which ends the loss for io_uring:** its write at an offset that may be the kernel's size carries `required_hole_offset`, and the home refuses it
  if the range has data. That adds no request, and `fsync`, `close` or the next write reports `EIO`. If the client already knows of that data, the write itself fails with
  `EINTR` and can be repeated. The sizes from before an update count until the inode's lock has been free, because a write may have read them. Programs that fill disjoint ranges of
  one file are not affected. A valid write is refused only if it starts at this kernel's end of the file and overwrites another mount's bytes beyond it.
- **Fix for divided appends:** a part that the kernel may have cut, after 256 pages or at its first page boundary, is held until a last part arrives or the inode's lock is free.
  Before, 14 of 300 records of 9,000 bytes and 13 of 24 of 2.5 MB were torn, and none after.
- **Remainder, without a loss:** (1) `RWF_APPEND` writes at the kernel's size if another mount has left a hole there or truncated the file, and `RWF_NOAPPEND` is ignored.
  (2) Appends can interleave if the kernel cuts them after 256 buffers or at an absent source page, if they are synchronous and `O_WRONLY`, or if consecutive held calls exceed 4 MiB.
- **Proof for (1):** `fuse_write_flags` (Linux 6.12) copies only `IOCB_DSYNC` and `IOCB_SYNC`, so the request equals that of a `pwrite` into the hole, byte for byte.
  To move or refuse it would break `test_io_uring_fills_the_holes_of_a_file_that_another_mount_writes`, and every such program outside the mount's PID namespace.
- **No proof for (2):** holding every part until the lock is free would cover all but the synchronous case, in which a reply must follow the commit of a part that may be the last.
  It would add a helper thread's wait to each append outside the PID namespace, and was not built.
- **Remainder, with a loss:** `RWF_APPEND` still overwrites if the caller is outside the PID namespace, or is untraceable (no proof for its io_uring). Its request equals
  that of a plain `write`, and refusing those [broke `cp` and redirections](append-refusal-fails-valid-writes.md). `test_mount_container_writes.py` has the expected failure.
- **Tests:** `test_mount_asynchronous_writes.py`, whose `test_io_uring_rwf_append_skips_the_hole_of_another_mount` is an expected failure, and `PossibleAppendTest`.
