# A direct read into a shared mapping can be lost
Status: open

- **Found by:** a developer model, as the remainder of [another bug](bug-read-into-mapping-is-lost.md).
- **Symptom:** a read with `O_DIRECT` leaves a mapped
  buffer unchanged if the mapped file's pages are dropped meanwhile.
- **Cause:** `invalidate_inode_pages2_range` removes a page although it is pinned. FUSE has no other way to drop mapped pages, and the mount
  does not see a direct read of another file system.
- **Test:** `test_mount_delayed_readers.py::test_direct_read_into_a_shared_mapping_is_stored`.
