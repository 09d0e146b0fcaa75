# A copy follows source symlinks and replaces a target symlink
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `put -r DIR/*` turned symlinks into copies. `put FILE LINK` replaced the symlink and left its file outdated.
- **Cause:** Both differ from `cp`, whose rules the commands promise.
- **Fix:** A recursive copy follows no source symlink without a trailing slash. A symlink that is named as a regular file's target is
  resolved, and a dangling one is refused.
- **Test:** `test_file_commands.py::test_only_a_copy_without_recursion_follows_a_source_symlink` and
  `test_copy_onto_a_named_symlink_updates_its_file`.
- **Cost:** A script that relied on `put -r LINK` must write `LINK/`.
- **Mistake in the first fix:** a tester model found that a device behind the symlink was replaced. That is refused
  (`test_copy_never_replaces_a_special_file_behind_a_symlink`).
