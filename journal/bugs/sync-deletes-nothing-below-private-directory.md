# `sync --delete` deleted nothing below a directory that its user could not search

Status: fixed

- **Found by:** a tester model.
- **Symptom:** With a relative source, as after `sudo -u` in another user's home directory, any relative symlink gave "cannot be resolved: Permission denied".
- **Cause:** The resolver began at the root, and [`EACCES` prevents all deletions](sync-deletes-behind-forbidden-symlink.md). The kernel begins at the working directory.
- **Fix:** After `EACCES`, a relative directory is resolved from the working directory.
- **Test:** `test_sync_removals.py::test_import_deletes_below_an_unsearchable_ancestor`.
