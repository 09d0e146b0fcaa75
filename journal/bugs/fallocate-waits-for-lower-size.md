# `fallocate` took 2 s after another mount's truncation
Status: fixed

- **Found by:** a developer model that timed concurrent calls on two mounts. [A fix](extension-erases-remote-record.md) introduced it.
- **Symptom:** the call and concurrent reads stalled for up to 4 s.
- **Cause:** before its reply, the mount waited until the kernel had the file's size. The kernel discards a lower one during that call
  (`FUSE_I_SIZE_UNSTABLE`), so each update ended at its timeout.
- **Fix:** it waits only for a higher size. [A truncation during the call](truncation-stalls-resize.md) can still stall it.
- **Test:** `OpenFileTableTest.AllocationDoesNotWaitForALowerSize`.
- **Cost:** none.
