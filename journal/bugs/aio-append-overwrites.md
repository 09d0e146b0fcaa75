# An append through Linux AIO overwrote that of another mount
Status: fixed

- **Found by:** a developer model, as a part of [an open bug](unreadable-append.md).
- **Symptom:** a write with `RWF_APPEND` in `aio_rw_flags` went to the size that its kernel knew.
- **Cause:** `fuse_write_flags` omits that flag, and the mount read it only from the registers of `pwritev2`.
- **Fix:** `io_submit` waits for each `WRITE`, so the mount reads its control blocks from the caller's memory. A request does not tell to
  which of them it belongs. If one call both appends to a file and writes it at an offset, the mount compares the offsets and the
  bytes. A request that matches both kinds fails with `EOPNOTSUPP`.
- **Failed attempt:** refusing all writes of such a call. A tester model showed valid ones, such as a record and its header.
- **Tests:** `test_mount_write_completion.py::test_asynchronous_rwf_append_keeps_the_append_of_another_mount`, and the batches in
  `test_mount_asynchronous_writes.py`.
- **Cost:** [that refusal](aio-write-that-equals-an-append-is-refused.md). Each such `WRITE` also reads all control blocks of its call, which is quadratic: a tester model measured 13.7 s
  instead of 0.8 for one call with 4,096 writes.
