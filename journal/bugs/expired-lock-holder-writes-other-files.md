# A job whose lock has expired overwrites other files
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A job held an `flock` on a lock file, and its mount was paused for 15 s. A second mount got the lock and updated a counter in another file. The first job
  then wrote its own value, without an error: two increments gave 1. Without the pause they gave 2.
- **Cause:** Only a write to the locked file carries its lock. The [write fence](../write-fence.md) refuses writes from before the pause, and this one follows it.
- **No complete fix:** A lock does not name the files or the processes that it protects. The holder can have a process on another mount write for it, as a scheduler does. That mount's requests equal
  those of an unrelated job, which must succeed. Only a lock that never expires would prevent the write, and a dead mount would then block its waiters for good.
- **Not built:** The holder's own mount could refuse changes. A lock is lost only when another client takes it (an uncontended `flock` survived a pause of 20 s), so refusals would be rare. Refusing all changes would
  stop every user of the mount for as long as a daemon keeps the descriptor. Refusing those of the processes that have the locked file open, and of their descendants, needs a search of `/proc`, and
  a renewal of the lock before each change after a pause. It would miss mapped stores, callers outside the PID namespace, and pauses with stopped clocks.
- **Test:** `test_faults_fence_limits.py::test_holder_of_an_expired_lock_overwrites_no_other_file`, an expected failure.
