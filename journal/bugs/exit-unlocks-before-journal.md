# The exit of a SQLite writer released its lock before its journal was stored

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A process with `synchronous=OFF` was killed in a transaction that had written to the database, while processes of another mount waited
  for its lock. In 4 to 6 of 20 rounds uncommitted updates stayed, and with growing rows 2 of 20 rounds left a malformed database.
  In WAL mode with `locking_mode=EXCLUSIVE`, committed rows vanished in 8 of 40 rounds. Jobs that exited with a lock file lost 7 to 9 of 200 increments.
- **Cause:** An exit closes descriptors in ascending order. The database's `FLUSH` released the `fcntl` locks while the journal's writes were still in
  the mount's buffer, so the next holder rolled nothing back.
- **Fix:** A `FLUSH` that releases an `fcntl` lock first waits for the other files that the process may have written, written-back mappings included.
- **Test:** `test_killed_lock_holder.py`.
- **Cost:** That `close` also waits for the shards of those files. In an outage, a killed process holds its first lock 3 to 6 s longer and each further one
  0.3 s, and so does any process beside a stalled file with unknown writers. Speed was not measured.
- **Failed attempts:** The first fix waited at every `close` of a file that any process of the mount had locked, and scanned all handles for each written
  file. A second tester model found that an exit with 3,000 locked files took 108 s, that a `close` without a lock and a killed job's lock outlasted
  an outage of another shard, and that mapped writes were not covered.
  With the second fix, a third tester model found that a killed job waited 3 s for each of its locks, and that a `close` waited without limit for another
  process's mapped write. The third fix remembered a stall for 30 s, but waited for the files in sequence: with 12 stalled files, each lock took 36 s.
  The fourth fix gave each file its own concurrent timer. A fourth tester model found that writes which were only queued then counted as stalled: at 200 Mbit/s,
  the next holder saw 22 to 30 of 60 files outdated. A stall now means that none of the files advances.
  [A remainder](unlock-precedes-stalled-mapped-write.md) was closed by [removing the timeouts](../killed-writers.md#unlocks).
