# In an outage, SIGTERM did not unmount while a large write waited
Status: fixed

- **Found by:** a tester model. [Storing the parts of each write together](mount-write-is-divided.md) introduced it.
- **Cause:** the mount waited without a timeout for the collected parts, which waited for space in the client's buffer.
- **Fix:** the buffer's limit is suspended for the started writes, so the flush after the unmount stores them. The wait has a timeout of
  10 s, because an `O_SYNC` append also waits for the cluster, after its data is in the buffer.
- **Test:** `test_mount_collected_writes.py::test_sigterm_in_an_outage_unmounts_and_keeps_a_blocked_write`.
- **Cost:** such an append delays the unmount by those 10 s.
