# An asynchronous `O_DSYNC` write completes while it is buffered
Status: fixed

- **Found by:** a tester model.
- **Cause:** with `FUSE_ASYNC_DIO`, such a write completes with the reply, and no `FSYNC` follows.
- **Fix:** the capability is off.
- **Test:** `test_mount_write_completion.py::test_completed_asynchronous_dsync_write_is_stored`.
- **Cost:** `io_submit` runs `O_DIRECT` requests one at a time. Not measured.
