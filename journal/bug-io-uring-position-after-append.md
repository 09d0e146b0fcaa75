# io_uring does not advance the position of a descriptor that was opened for appending
Status: open

- **Found by:** a developer model, as the remainder of [another bug](bug-io-uring-writes-overwrite.md).
- **Symptom:** on Linux 7.3, if `fcntl` clears `O_APPEND` on an `O_WRONLY` descriptor, io_uring writes at the current position overwrote
  each other.
- **Cause:** the descriptor keeps `direct_io`, and `fuse_direct_IO` leaves the position unchanged. Without it, each [unreadable append](bug-unreadable-append.md) could be split at a page
  boundary.
- **Partial fix:** the next write at that position fails with `EOPNOTSUPP`. So does one that repeats the offset on purpose, unless it is
  a `pwrite`. No reply can set the position, and the mount cannot recognize io_uring if it may not trace the caller.
- **Test:** `test_mount_write_completion.py::test_io_uring_advances_the_position_after_o_append_is_cleared`.
