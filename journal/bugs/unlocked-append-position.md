# The position after an append without a lock is too low
Status: open

- **Found by:** a tester model.
- **Symptom:** after another mount's append, the data is at the right offset, but `lseek(SEEK_CUR)` is not its end. Under a lock it is.
- **Cause:** `generic_write_checks` takes the position from the kernel's size before any request, and the reply has only a byte count. The
  only refusal would fail every append that follows another mount's.
- **Rejected:** an append that first waits until all other mounts have raised their size. Two kernels can still pass
  `generic_write_checks` with the same size before either mount gets a request. `fuse_send_write_pages` refuses a count above the request's.
- **Test:** `test_mount_appends.py::test_position_after_an_unlocked_append_is_its_end`.
- **Proof** (Linux 6.1 and 6.12): let two kernels have the size S, and let each start an append of N bytes. `generic_write_checks` sets both positions to S before the first request. Afterwards
  `fuse_perform_write` and `fuse_direct_io` only add the reply's count, which cannot exceed N, and no notification names a descriptor. One record ends at S + 2N, so
  its position is wrong or its call fails. The shell and stdio do not repeat a failed append, so that refusal would lose the lines of every shared log.
