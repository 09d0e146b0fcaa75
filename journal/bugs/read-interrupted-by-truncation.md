# A read can fail with `EINTR` after another mount's truncation
Status: open

- **Found by:** a developer model; see [kernel-file-size.md](../kernel-file-size.md).
- **Cause:** `fuse_perform_write` sets `FUSE_I_SIZE_UNSTABLE` and waits for the page of a short `READ`. That `READ` needs a lower size,
  which the kernel discards while the flag is set. Answering it would return zeros, so the mount refuses it. `fuse_do_setattr`
  does the same during a [local truncation](truncations-hang-reader.md).
- **No other answer:** the bytes no longer exist, and both `fuse_read_update_size` and `fuse_change_attributes` respect that flag.
- **Test:** `test_mount_truncated_reads.py::test_read_beside_an_extending_write_and_a_remote_truncation_succeeds` runs the three calls
  concurrently. It did not show the error in three runs.
