# An append through io_uring can overwrite or interleave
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
- **Not built:** the same condition at the home, which closes that window. It would refuse the same valid writes, and after their reply, so
  that a program that ignores the result of `close` would lose them.
- **Test:** `test_mount_asynchronous_writes.py::test_io_uring_rwf_append_keeps_the_append_of_another_mount`.
