# One new name cut all other names off their reference

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A revert replaced five unchanged links to a reference with links to a new copy.
- **Cause:** The first name that the walk met decided the file.
- **Fix:** All names of a file are decided together; see [the design](../sync-decisions.md). `put -r` and `get -r` copy such a file only after they have looked for an identical target under all its names.
- **Test:** `test_sync_comparison.py::test_sync_keeps_the_links_of_unchanged_names`, `test_sync_comparison.py::test_revert_keeps_unchanged_links_and_restores_the_rest`, `test_sync_comparison.py::test_recursive_copy_keeps_the_links_of_identical_names`, `test_sync_model.py`.
- **Cost:** The names of a file with links outside the trees stay in memory until the end.
