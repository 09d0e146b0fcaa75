# A snapshot keeps the content of files that were deleted before it

Status: open

**Found by** a tester model.

**Symptom.** `snapshot create` follows `rm -r` after 5 s. All 200 MiB of deleted content stay until the snapshot is deleted. After 40 s, none does.

**Cause.** An unlinked inode stays in the orphan queue for at least `handle_timeout`. `find_reading_snapshots` counts each snapshot with the inode's row as a
reader, also with a link count of 0.

**Proposed fix.** In `parse_data_version`, treat an inode without a name as absent, and ignore blocks beyond an inode's size.

**Test.** `test_snapshot_space.py::test_snapshot_keeps_no_file_that_was_deleted_before_it`.
