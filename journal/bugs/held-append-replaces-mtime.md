# A held append replaced a later `mtime`
Status: fixed

- **Found by:** a developer model, by reading the code before it [tried to hold more writes](mount-write-is-divided.md).
- **Symptom:** a caller outside the mount's PID namespace appends 1 MiB and calls `futimens`. The file got the current time instead.
- **Cause:** the mount [holds such an append](unreadable-append.md) until the inode's lock is free. Only a truncation stored it first; any other `SETATTR` overtook it.
- **Fix:** each `SETATTR` stores the held parts first. It has the inode's lock, so no further part follows.
- **Test:** `test_mount_container_writes.py::test_held_write_keeps_a_later_mtime`.
