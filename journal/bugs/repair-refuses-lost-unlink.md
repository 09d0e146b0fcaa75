# The repair of names was refused after the lost unlink of a moved file
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After an accepted data loss, `fsck --repair-names` reported `missing_forward` or `unexpected_forward`, and repaired
  nothing.
- **Cause:** The deletion of a moved file also removes the forward row on its birth shard. Only one of the two shards lost that, and
  the repair handled no forward rows.
- **Fix:** the repair first corrects forward rows. The birth shard erases one under its inode lock, after the shard that it names has
  denied having the inode. A home with a missing or outdated row takes a new generation and writes the row as a move does.
- **Test:** `test_name_repair_limits.py::test_lost_unlinks_of_moved_files_are_repaired`.
- **Cost:** `ReconcileName` has new fields. Other requests are unchanged.
