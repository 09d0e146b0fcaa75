# An unprivileged export failed on read-only files and directories

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `setxattr` on a file of mode 444, and concurrent parts in a directory of mode 555, got `EACCES`.
- **Cause:** The file lacked the permission to write, and the first part restored the directory's mode.
- **Fix:** The owner gets that permission for the change, and a directory again after each `EACCES`.
- **Test:** `test_export_targets.py::test_user_updates_read_only_entries`.
- **Cost:** None.
