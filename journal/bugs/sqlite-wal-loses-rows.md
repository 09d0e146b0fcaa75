# SQLite in WAL mode loses rows on two mounts
Status: fixed

- **Found by:** a tester model.
- **Cause:** its index is shared memory, which two kernels do not keep coherent.
- **Fix:** an earlier change: [one mount at a time gets its locks](../page-cache.md#shared-memory).
- **Test:** `test_mount_content.py::test_sqlite_in_wal_mode_keeps_every_committed_row`.
- **Cost:** the other mounts wait or get an error.
