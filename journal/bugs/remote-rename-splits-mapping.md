# Another mount's rename gives one file two page caches
Status: fixed

- **Found by:** a tester model.
- **Cause:** the mount had one kernel inode for each path of a file, so one mapping's writeback undid the other's store.
- **Fix:** an earlier change: [one inode for each file](../fuse-nodes.md).
- **Test:** `test_mount_mapped_writes.py::test_mappings_share_their_pages_after_another_mount_has_renamed_the_directory`.
- **Cost:** not measured.
