# `sync --delete` deleted what the source reached through a second symlink

Status: fixed

- **Found by** a tester model. Release 0.3.0 has it too.
- **Symptom.** The source had `migrated -> MOUNT/archive/runs`, and the target's `runs/5/genome` was a symlink to `../../references/genome`. The command kept `runs` and
  exited with 1, but deleted `references`.
- **Cause.** The scan read only the source's own symlinks.
- **Fix.** `SymlinkGuard` also scans each directory of the target to which a symlink leads, each once. An export skips one that the source has too: its symlinks are copies of the
  source's, and would protect each file that the source has deleted behind one.
- **Test.** `test_sync_removals.py::test_sync_keeps_the_file_behind_a_symlink_in_a_kept_directory`, `test_export_to_a_mount_keeps_the_file_behind_two_relative_symlinks`,
  `test_export_deletes_behind_the_symlinks_of_a_directory_that_the_source_has`.
- **Cost.** A sync that deletes anything lists those directories, through the mount. Directories outside both trees are not scanned, because one symlink to `/` would make that the whole machine.
