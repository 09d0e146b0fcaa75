# `sync --delete` deleted the only copy of a migrated tree

Status: fixed

- **Found by:** a tester model.
- **Symptom:** After `/archive/runs` became a symlink to its imported copy, the next import replaced that copy with a symlink to itself, and exited with 0.
- **Cause:** No removal asked where the source's symlinks lead.
- **Fix:** Before its first removal, a sync resolves every symlink of the source, and keeps what they lead to, its ancestors and the symlinks on the way; an import also its descendants. A symlink that does not resolve here replaces nothing if it leaves the source and contains its own name.
- **Test:** `test_sync_removals.py::test_sync_keeps_the_file_behind_a_symlink_of_its_source`, `test_sync_removals.py::test_sync_keeps_a_directory_whose_symlink_names_an_absent_mount`, `test_sync_removals.py::test_import_keeps_the_files_below_a_symlink_of_its_source`.
- **Cost:** A sync that deletes anything lists the source a third time, and waits for each file system to which a symlink leads.
