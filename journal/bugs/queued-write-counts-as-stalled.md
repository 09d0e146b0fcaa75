# On a congested link, a killed job's write counts as stalled behind those of other processes

Status: fixed

- **Found by:** a tester model, as the remainder of [a fix](exit-unlocks-before-journal.md).
- **Symptom:** At 50 Mbit/s, 16 other processes of the mount wrote 160 MiB. A job under a lock wrote 2 MiB without `fsync` and was killed. The next holder
  read old data in 3 of 3 rounds, and the write was discarded in 2. With a mapped store and a normal exit, it read old data in 2 of 3.
  0.1.0 also gave old data, but kept the write.
- **Cause:** `settle_other_files` counted only the caller's files as progress, and `settle_writes` only one file.
- **Fix:** [No timeout ends these waits](../killed-writers.md).
- **Test:** `test_killed_lock_holder.py::test_killed_holder_waits_for_writes_behind_other_processes`.
