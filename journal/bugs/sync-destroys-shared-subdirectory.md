# `sync --delete` deleted source files in a directory of both trees

Status: fixed

- **Found by:** a tester model.
- **Symptom:** With a bind mount of `hlfs:/archive/runs` in the source, files that were created between the two listings were deleted.
- **Cause:** Each directory was compared only with the other tree's root.
- **Fix:** A further mount of the same cluster within the local tree is refused, and one in the source prevents all removals.
- **Test:** `test_sync_removals.py::test_import_refuses_a_directory_that_both_trees_share`, `test_sync_removals.py::test_export_refuses_a_directory_that_both_trees_share`.
- **Cost:** A mount of an unrelated directory of that cluster is refused too.
