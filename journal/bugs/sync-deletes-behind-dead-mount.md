# `sync --delete` deleted the only copy if the mount behind a source's symlink had failed

Status: fixed

- **Found by** a tester model, after the first fixes of the copies.
- **Symptom.** With `migrated -> MOUNT/archive/runs` and a crashed mount, the command removed `/archive/runs` and exited with 0.
- **Cause.** Every error of the symlink's resolution counted as a dangling symlink.
- **Fix.** Any error but a missing name, a loop or a denied search prevents all deletions. A denied search stays exempt, because symlinks into other
  users' directories are common; [the limit is listed](sync-deletes-behind-kept-symlink.md).
- **Test.** `test_sync_removals.py::test_import_deletes_nothing_if_a_symlink_leads_to_a_failed_mount`.
