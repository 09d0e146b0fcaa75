# A copy wrote and deleted behind a symlink that had replaced its directory

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Root's sync created, deleted and changed files outside its target. It also deleted a file that had replaced the examined one.
- **Cause:** Every change of the target used a path.
- **Fix:** A change names its directory by path and identity, and its file by identity. Local metadata is set through a descriptor. A removal in the cluster pins the leases of its directories, as `rm -r` does, so a delayed one spares a renamed directory.
- **Test:** `test_sync_removals.py::test_sync_changes_nothing_behind_a_symlink_that_replaces_a_target_directory`, `test_sync_removals.py::test_sync_keeps_a_file_that_has_replaced_an_examined_one`, `RenamedTreeTest.DelayedRemovalsOfSingleEntriesRemoveNothing`.
- **Cost:** Four more system calls for each local change, and a lookup for each deleted file.
