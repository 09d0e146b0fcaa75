# `sync --delete` deleted on another local file system

Status: fixed

- **Found by:** a tester model.
- **Symptom:** It emptied a mount point whose name the source had too, and any bind mount.
- **Cause:** Only the recursive removal compared devices, and only with the parent's.
- **Fix:** Each directory's mount id and device are compared with those of the target's root, and one function checks every removal.
- **Test:** `test_sync_removals.py::test_export_deletes_nothing_on_another_mount`.
- **Cost:** None.
