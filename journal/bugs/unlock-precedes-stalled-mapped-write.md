# In an outage, an exit releases a lock before the process's mapped stores in another file

Status: fixed

- **Found by:** a tester model, as the remainder of [a fix](exit-unlocks-before-journal.md).
- **Symptom:** Under a lock file, a job stored through a mapping of a file whose shard was down, and exited. 3 of 8 next holders on another mount read the
  former value after the outage. By the code, the same holds for each `write` of a caller outside the mount's PID namespace.
- **Cause:** The kernel names no writer for these writes, so the wait for them ends after a stall of 3 s.
- **Failed attempt:** Waiting without a limit. A process that had written nothing then kept its lock for a whole outage, behind another process's mapping.
- **Fix:** That delay is accepted, since the alternative is a wrong answer. The process ends, and [its unlock stays queued](../killed-writers.md#unlocks).
- **Test:** `test_killed_lock_holder.py::test_lock_outlasts_a_stalled_mapped_store`.
