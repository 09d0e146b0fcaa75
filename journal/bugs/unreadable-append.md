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
- **Withdrawn refusal** (`f54cc88`): a write at an offset that may be the kernel's size required a hole, which the home checked. That ended the loss,
  but [failed valid overwrites](append-refusal-fails-valid-writes.md).
- **Not built:** reading the flags from the caller's submission queue. A program may reuse an entry once it is submitted, so the queue proves nothing about a running write.
- **Fix for divided appends:** a part that the kernel may have cut, after 256 pages or at its first page boundary, is held until a last part arrives or the inode's lock is free.
  Before, 14 of 300 records of 9,000 bytes and 13 of 24 of 2.5 MB were torn, and none after.
- **Remainder, with a loss:** `RWF_APPEND` writes at the kernel's size, and so overwrites another mount's append. `RWF_NOAPPEND` is ignored.
- **Proof:** `fuse_write_flags` (Linux 6.12) copies only `IOCB_DSYNC` and `IOCB_SYNC`, so the request equals that of a `pwrite` at that offset, byte for byte.
- **Remainder, without a loss:** Appends can interleave if the kernel cuts them after 256 buffers or at an absent source page, if they are synchronous and `O_WRONLY`, or if consecutive held calls exceed 4 MiB.
- **No proof for that:** holding every part until the lock is free would cover all but the synchronous case, in which a reply must follow the commit of a part that may be the last.
  It would add a helper thread's wait to each append outside the PID namespace, and was not built.
- **Tests:** `test_mount_asynchronous_writes.py` and `test_mount_container_writes.py`. Their tests of `RWF_APPEND` are expected failures.
