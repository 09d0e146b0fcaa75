# `sync` replaced a symlink with a loop, and then deleted the files behind it

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The source's `latest` became a symlink to its own copy, which was a symlink to `runs/1`. The next sync replaced that copy with a symlink to itself. With `--delete` it then removed the only copy of `runs`, and exited with 0. A special file was replaced likewise.
- **Cause:** Only the replacement of a regular file or a directory asked where the symlink leads. The scan before the deletions came later, and took the loop for a dangling symlink.
- **Fix:** A changed symlink is resolved before it replaces a symlink or special file, and is refused if it leads through that entry. The guard of deletions would have been too strict here: it also protects a symlink to which another one leads, which must stay updatable.
- **Test:** `test_sync_removals.py::test_sync_does_not_replace_a_target_with_a_symlink_to_itself`, `test_export_to_a_mount_does_not_replace_a_target_with_a_relative_symlink_to_itself`, and against needless refusals `test_sync_updates_a_symlink_to_which_another_one_leads`.
- **Cost:** One local resolution for each changed symlink. The symlink fails if that meets a failed mount.
- **Not changed:** A symlink that resolves only on another machine still replaces a symlink, because dangling ones change in plain use.
