# `get` replaces a regular file that has just appeared with a symlink
Status: fixed in part

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** `get -r` replaces a local symlink with another. While `strace` delayed its rename, a regular file took that name. The symlink replaced it, without `--force`,
  and the command succeeded. So did an export with `sync`. A file that has the name earlier is kept.
- **Cause:** For a local target, [the check of the type preceded the rename](../one-copy-implementation.md#symlinks-that-replace-files), which has no such precondition.
- **Fix:** A symlink takes an existing name with `RENAME_EXCHANGE`. The displaced file is then checked, and is removed, or exchanged back until the name has the latest file.
  Each conditional rename to a missing name uses `RENAME_NOREPLACE`. A kill between the two exchanges leaves the other program's file under the temporary name.
- **Regression of the first version:** It compared the displaced file's identity, which the exchange changes on overlayfs, so a tester model's export could replace no entry of a lower layer. Only the type counts now
  (`test_exported_symlink_replaces_an_entry_of_a_lower_layer`).
- **Cost:** Two more `statx` calls and an `unlink`. 6,000 replacements took 0.46 to 0.56 s instead of 0.43 to 0.54, in three alternating runs.
- **What remains:** File systems that refuse the flag, such as NFS and an hlfs mount. There the check still precedes the rename.
- **Why:** Their only call that replaces a name atomically is a plain `rename`, which destroys the replaced entry unseen. An earlier `link` of that entry has the same race as the check.
  Moving it away first would give every reader of the symlink `ENOENT` for a moment, in plain use, and leave the name missing after a kill.
- **Tests:** In `test_symlink_replacement.py`: `test_copied_symlink_keeps_a_file_that_replaces_its_target_meanwhile`, and the expected failure `test_get_of_a_symlink_keeps_a_new_file_without_rename_exchange`.
