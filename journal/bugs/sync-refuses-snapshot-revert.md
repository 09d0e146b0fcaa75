# A revert was refused unless its top directory had changed

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `sync --snapshot` onto the live mount said that one tree contains the other.
- **Cause:** A directory and its snapshot have one inode number and `ctime`.
- **Fix:** Files on mounts are identified by the mount's cluster and snapshot.
- **Test:** `test_sync_comparison.py::test_revert_keeps_unchanged_links_and_restores_the_rest`.
- **Cost:** None.
