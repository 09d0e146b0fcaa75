# Consecutive io_uring writes overwrite each other
Status: fixed

- **Found by:** a tester model.
- **Symptom:** on Linux 7.3, writes at the current position of an `O_WRONLY` descriptor all went to offset 0. Node wrote 900 bytes, and the
  file had 9.
- **Cause:** such a descriptor had `direct_io`. That kernel then seems to pass an asynchronous call to `fuse_direct_IO`, which does not
  advance the position. Its source was not read.
- **Fix:** only `O_WRONLY` with `O_APPEND` still bypasses the page cache. [One case remains](io-uring-position-after-append.md).
- **Test:** `test_mount_write_completion.py::test_io_uring_advances_the_position`.
- **Cost:** each write is also copied into the page cache, and an unaligned one can take two requests.
  A write of 1 MiB took 2.6 to 3.6 ms before and 2.9 to 3.5 ms after, in three alternating runs at a load average of 80.
