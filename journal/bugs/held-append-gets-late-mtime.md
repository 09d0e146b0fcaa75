# A held append gets its `mtime` after it has returned
Status: open

- **Found by:** a tester model, as a lead.
- **Symptom:** a caller outside the mount's PID namespace appends 1 MiB. Another mount then writes another file, which gets the earlier `mtime`.
- **Cause:** the mount [holds such an append](unreadable-append.md) until the inode's lock is free, and the client takes the time only then, at least 1 ms later.
- **Proposed fix:** `DividedAppend` keeps the time of its last part, and passes it to the client.
- **Test:** `test_mount_container_writes.py::test_large_write_has_an_earlier_mtime_than_a_later_change`, an expected failure for `ab`.
