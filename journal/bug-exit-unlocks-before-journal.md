# The exit of a SQLite writer released its lock before its journal was stored

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A process with `synchronous=OFF` was killed in a transaction that had written to the database, while processes of another mount waited
  for its lock. In 4 to 6 of 20 rounds uncommitted updates stayed, and with growing rows 2 of 20 rounds left a malformed database.
  In WAL mode with `locking_mode=EXCLUSIVE`, committed rows vanished in 8 of 40 rounds. Jobs that exited with a lock file lost 7 to 9 of 200 increments.
- **Cause:** An exit closes descriptors in ascending order. The database's `FLUSH` released the `fcntl` locks while the journal's writes were still in
  the mount's buffer, so the next holder rolled nothing back.
- **Fix:** The `FLUSH` of a locked file first waits for the other files that the process has written.
- **Test:** `test_killed_lock_holder.py`.
- **Cost:** That `close` also waits for the shards of those files. Speed was not measured.
- **Limit:** If a killed process's writes [stall for 3 s and are discarded](bug-killed-job-late-writes.md), or the mount dies, unsynced files can be
  inconsistent with each other, as after the crash of a machine.
