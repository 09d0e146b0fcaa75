# On a congested link, a killed job's write counts as stalled behind those of other processes

Status: open

- **Found by:** a tester model, as the remainder of [a fix](exit-unlocks-before-journal.md).
- **Symptom:** At 50 Mbit/s, 16 other processes of the mount wrote 160 MiB. A job under a lock wrote 2 MiB without `fsync` and was killed. The next holder
  read old data in 3 of 3 rounds, and the write was discarded in 2. With a mapped store and a normal exit, it read old data in 2 of 3.
  0.1.0 also gave old data, but kept the write.
- **Cause:** `settle_other_files` counts only the caller's files as progress, and `settle_writes` only one file.
- **Attempts:** None was built. Counting all writes of the mount would keep a killed job and its locks for the whole outage of one shard. A fix needs the
  progress of each connection.
- **Test:** `test_killed_lock_holder.py::test_killed_holder_waits_for_writes_behind_other_processes`, an expected failure.
