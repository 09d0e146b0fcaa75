# `sync --delete` deletes what the source reaches through a second symlink

Status: open

- **Found by** a tester model. Release 0.3.0 has it too.
- **Symptom.** The source has `migrated -> MOUNT/archive/runs`, and the target's `runs/5/genome` is a symlink to `../../references/genome`. The command keeps `runs` and
  exits with 1, but deletes `references`. From the code, it also deletes the referent of a symlink that the caller may not follow, or that resolves only on another machine.
- **Cause.** `SyncRemover::scan_source` reads only the source's own symlinks.
- **Proposed fix.** Scan each protected directory of the target too, with a set of visited inodes. Not tried.
- **Test.** `test_sync_removals.py::test_sync_keeps_the_file_behind_a_symlink_in_a_kept_directory`.
