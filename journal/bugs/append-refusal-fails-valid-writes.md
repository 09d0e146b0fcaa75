# The refusal of a possible append fails valid overwrites
Status: fixed

- **Found by:** a tester model, before the [refusal](unreadable-append.md) was released.
- **Symptom:** On two mounts in PID namespaces, programs that wrote the same range of a growing file got `EIO` and lost their buffered bytes: 19 of 36 runs of `cp` to one target,
  16 of 335 writes after `O_TRUNC`, and 190 of 506 `pwrite`s with `fsync` under a lock file. With [write delegations](../write-delegations.md) that fell to 3 of 82, 2 of 1,002 and 0 of 1,116.
  The released build had no `EIO`. A shell ignores the error of `close`, so its loss was silent. SQLite, HDF5 under a lock, and disjoint ranges were not affected.
- **Cause:** Every sequential write starts at the kernel's size, and every call of a container is unreadable.
- **Fix:** The refusal is removed, with its field in the `Write` request.
- **First attempt:** Refusing only with evidence of hidden flags: a traceable call of io_uring, or `pwritev2` of i386. A plain overwrite through io_uring still failed,
  together with the buffered bytes that were merged into its request.
- **Rejected:** Exempting only `O_TRUNC` leaves `dd conv=notrunc` failing. `EINTR` alone covers only bytes that the client already knows, and stdio does not repeat the call.
- **Failed attempt:** Recognizing an untraceable caller's io_uring by its thread's name. Its append still overwrote in 3 of 3 runs on Linux 7.3, for an unknown reason.
- **Proof:** `fuse_write_flags` omits `IOCB_APPEND`, so its request equals that of an append. Either this write fails or that append overwrites.
- **Tests:** `test_mount_container_writes.py`, and `test_mount_asynchronous_writes.py::test_io_uring_overwrites_the_new_bytes_of_another_mount`.
