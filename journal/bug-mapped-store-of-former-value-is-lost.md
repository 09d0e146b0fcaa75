# A mapped store is lost if it equals the byte of an outdated page
Status: open

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** one mount changes a byte from `A` to `B` and closes the file. Another one then stores `A` through a mapping, and `msync`
  succeeds. The file kept `B` in 4 of 5 consecutive rounds, without any fault. A file lock around both changes avoids it.
- **Cause:** the kernel reports a dirty page, not its stores. The mount [writes the bytes that differ from its copy](page-cache.md#writing-only-the-stores),
  and it drops outdated pages at most every 500 ms. Until then such a store changes no byte of the page.
- **Attempts:** none was built. Writing the whole page, as 0.1.0 did, keeps this store, but undoes the other mount's bytes whenever the
  store was elsewhere in the page. A fix needs each write to wait until all other mounts have dropped their mapped pages.
- **Test:** `test_mount_foreign_changes.py::test_store_of_a_former_value_follows_a_synced_write_of_another_mount`, an expected failure.
