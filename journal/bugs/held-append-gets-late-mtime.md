# A held append gets its `mtime` after it has returned
Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** a caller outside the mount's PID namespace appends 1 MiB. Another mount then writes another file, which got the earlier `mtime` in 19 of 20 rounds.
- **Cause:** the mount [holds such an append](unreadable-append.md) until the inode's lock is free, and the client took the time only then, at least 1 ms later.
- **Fix:** `DividedAppend` keeps the time of its last part, and passes it to the client if the call does not wait for the store. That includes a write that ends at an invalid address.
- **Cost:** one reading of the clock for each part. Create, write 4 KiB, close, rename, link and `stat` took 4.1, 4.0 and 4.2 ms instead of 4.1, 4.3 and 4.3 (medians of alternating runs, at a load average of 200).
- **Test:** `test_mount_container_writes.py::test_large_write_has_an_earlier_mtime_than_a_later_change`.
