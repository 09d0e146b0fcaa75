# A snapshot keeps the content of files that were deleted before it

Status: fixed

**Found by** a tester model.

**Symptom.** `snapshot create` follows `rm -r` after 5 s. All 200 MiB of deleted content stay until the snapshot is deleted. After 40 s, none does.

**Cause.** An unlinked inode stays in the orphan queue for at least `handle_timeout`. `find_reading_snapshots` counts each snapshot with the inode's row as a
reader, also with a link count of 0.

**Fix.** `parse_data_version` treats an inode without a name as absent, and the erased blocks of such a file are not saved. A snapshot refuses to read that content,
to which an entry can lead only after an accepted data loss.

**What remains.** The blocks that a truncation of a large file has not deleted yet are still retained.

**Tests.** `SnapshotTest.KeepsNoContentOfAFileThatWasDeletedBeforeIt`, and `test_snapshot_space.py::test_snapshot_keeps_no_file_that_was_deleted_before_it`.
