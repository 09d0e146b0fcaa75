# A kill or a mount's SIGTERM lost the acknowledged part of a write
Status: fixed

- **Found by:** a tester model, as the remainder of [another fix](dropped-part-advances-position.md).
- **Symptom:** a process was killed while its `write` waited for buffer space, and another one continued at their shared position, after
  4,090 zeros. A `write` that a mount's SIGTERM ended returned a short count that was not stored.
- **Cause:** the killed process's `FLUSH` and the mount's exit both canceled the task that held the earlier parts.
- **Fix:** that `FLUSH` waits 3 s for the space. If it then discards the parts, the descriptor's next `write`, `fsync` and `close` fail with
  `EIO`, as for other discarded writes. After SIGTERM the mount refuses new writes and finishes the started ones.
- **Tests:** `test_mount_shared_position.py::test_killed_write_that_waits_for_buffer_space_leaves_no_unreported_gap` and
  `test_mount_termination.py::test_sigterm_stores_the_acknowledged_parts_of_a_write`.
- **Cost:** in an outage, such a process ends up to 3 s later.
