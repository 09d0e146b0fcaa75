# The repair of names is refused after the lost unlink of a moved file
Status: open

- **Found by:** a tester model.
- **Symptom:** After an accepted data loss, `fsck --repair-names` reported `missing_forward` or `unexpected_forward`, and repaired
  nothing.
- **Cause:** The deletion of a moved file also removes the forward row on its birth shard. Only one of the two shards lost that, and
  the repair handles no forward rows.
- **Test:** `test_name_repair_limits.py::test_lost_unlinks_of_moved_files_are_repaired`, an expected failure.
- **Attempts:** None.
