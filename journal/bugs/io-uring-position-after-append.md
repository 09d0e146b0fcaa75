# io_uring does not advance the position of a descriptor that was opened for appending
Status: open

- **Found by:** a developer model, as the remainder of [another bug](io-uring-writes-overwrite.md).
- **Symptom:** on Linux 7.3, if `fcntl` clears `O_APPEND` on an `O_WRONLY` descriptor, io_uring writes at the current position overwrote
  each other. Up to Linux 6.12 that needs `O_DIRECT`.
- **Cause:** the descriptor keeps `direct_io`, and `fuse_direct_IO` passes a copy of the position to `fuse_direct_io`. No reply can set the
  position. Without `direct_io`, each [unreadable append](unreadable-append.md) could be split at a page boundary; that
  [was tried](synchronous-append-short-count.md).
- **Refusal:** a write that starts where one through io_uring has started fails with `EOPNOTSUPP`, unless it is a traceable `pwrite`. The mount
  starts a new set of those offsets after 65,536. If it may not trace the caller, it recognizes io_uring by the thread's name. It assumes
  io_uring with `O_NONBLOCK`, and outside its PID namespace.
- **Remainder:** the position is too low, and the write there fails.
- **Withdrawn refusal** (`f54cc88`): failing the first write too. The request does not tell whether io_uring uses the position, so valid writes at explicit offsets failed.
- **Tests:** `test_mount_asynchronous_writes.py`; `test_mount_write_completion.py::test_io_uring_advances_the_position_after_o_append_is_cleared`
  is an expected failure, with and without `O_DIRECT`.
- **Cost:** on such a descriptor, those callers cannot repeat an offset on purpose. That includes each program outside the mount's PID
  namespace, so the mount refuses nothing where the kernel is not affected.

**Undone.** Omitting `direct_io` for an `O_APPEND` open with `O_DIRECT` advanced the position. But a descriptor can then clear `O_DIRECT` and append through the page cache:
a tester model got torn records or wrong bytes from container appenders on two mounts in 22 of 50 rounds, and none without the change.
