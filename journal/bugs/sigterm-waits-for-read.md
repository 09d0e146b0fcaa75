# In an outage, SIGTERM did not end a mount that had nothing to flush
Status: fixed

- **Found by:** a tester model, by reading the [fix for mapped writes](sigterm-drops-mapped-writes.md), which introduced it.
- **Symptom:** while a read of a file that was open with `O_RDWR` waited for the cluster, the mount was still there 40 s after SIGTERM.
- **Cause:** the mount collects mapped stores with an invalidation, which waits for the locked pages of each `READ`.
- **Fix:** it first fails the running and all later `READ`s with `ENOTCONN`. The process still waits for its unstored writes.
- **Tests:** `test_mount_termination.py::test_sigterm_does_not_wait_for_a_read_in_an_outage` and
  `test_sigterm_in_an_outage_keeps_the_stores_behind_a_read`.
- **Cost:** reads fail from the signal on, instead of from the unmount.
