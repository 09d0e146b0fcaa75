# A job whose lock has expired overwrites other files
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A job held an `flock` on a lock file, and its mount was paused for 15 s. A second mount got the lock and updated a counter in another file. The first job
  then wrote its own value, without an error: two increments gave 1. Without the pause they gave 2.
- **Cause:** Only a write to the locked file carries its lock. The [write fence](../write-fence.md) refuses writes from before the pause, and this one follows it.
- **Not tried:** Fail every write of a process, or of the mount, from the loss of one of its locks until that lock is released. A mount does not know which processes share an `flock`.
- **Test:** `test_faults_fence_limits.py::test_holder_of_an_expired_lock_overwrites_no_other_file`, an expected failure.
