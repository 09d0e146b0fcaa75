# The position after an append without a lock is too low
Status: open

- **Found by:** a tester model.
- **Symptom:** after another mount's append, the data is at the right offset, but `lseek(SEEK_CUR)` is not its end. Under a lock it is.
- **Cause:** `generic_write_checks` takes the position from the kernel's size before any request, and the reply has only a byte count. The
  only refusal would fail every append that follows another mount's.
- **Partial fix:** a descriptor with `O_APPEND` takes the [write delegation](../write-delegations.md) of a mapping, so another mount's `fsync` or `close` waits until this
  mount has raised the kernel's size. Of 100 alternating appends with an `fsync` each, 99 had a wrong position before, and none after.
- **Remainder:** an append that no returned `fsync` or `close` separates from the previous one (99 of 100), a descriptor that gets `O_APPEND` from `fcntl`, and the 65th appending mount.
- **Cost:** an `fsync` or `close` beside a paused appender waits for 15 s instead of 1 ms, as an `open` already did. An append and an `fsync` beside another mount's appender took 3.3, 5.1 and 2.9 ms
  instead of 4.1, 1.3 and 1.0 (medians of alternating runs on tmpfs, at a load average of 240). The release of the delegation is now a deferred commit. An open, an append and a close
  of an unshared file took 4.2, 1.6 and 2.5 ms instead of 2.0, 5.0 and 1.7.
- **Rejected:** an append that first waits until all other mounts have raised their size. Two kernels can still pass
  `generic_write_checks` with the same size before either mount gets a request. `fuse_send_write_pages` refuses a count above the request's.
- **Tests:** `test_mount_appends.py::test_position_after_a_synced_append_of_another_mount_is_its_end`, and the expected failure `test_position_after_an_unlocked_append_is_its_end`.
- **Proof** (Linux 6.1 and 6.12): let two kernels have the size S, and let each start an append of N bytes. `generic_write_checks` sets both positions to S before the first request. Afterwards
  `fuse_perform_write` and `fuse_direct_io` only add the reply's count, which cannot exceed N, and no notification names a descriptor. One record ends at S + 2N, so
  its position is wrong or its call fails. The shell and stdio do not repeat a failed append, so that refusal would lose the lines of every shared log.
