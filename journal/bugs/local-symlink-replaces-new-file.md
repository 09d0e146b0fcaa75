# `get` replaces a regular file that has just appeared with a symlink
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** `get -r` replaces a local symlink with another. While `strace` delayed its rename, a regular file took that name. The symlink replaced it, without `--force`,
  and the command succeeded. A file that has the name earlier is kept.
- **Cause:** For a local target, [the check of the type precedes the rename](../one-copy-implementation.md#symlinks-that-replace-files), which has no such precondition.
- **Not tried:** Use `RENAME_EXCHANGE`, check the exchanged file, and exchange again if it is regular.
- **Test:** `test_symlink_replacement.py::test_get_of_a_symlink_keeps_a_file_that_replaces_its_target_meanwhile`, an expected failure.
