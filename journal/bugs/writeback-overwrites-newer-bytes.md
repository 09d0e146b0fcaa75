# The writeback of a mapped page overwrites newer bytes
Status: fixed

- **Found by:** tester models.
- **Symptom:** lost updates of a mapped counter under `flock`, and lost synced writes beside a mapping.
- **Cause:** the kernel writes back whole pages, and a lock did not drop the pages of every descriptor.
- **Fix:** an earlier change, which [page-cache.md](../page-cache.md#writing-only-the-stores) describes with its cost: only the modified bytes
  are written.
- **Tests:** `test_mount_content.py::test_mapped_counter_under_a_lock_loses_no_update`, `test_stores_of_two_mounts_to_one_page_are_merged`
  and `test_write_and_store_to_one_page_keep_their_order`.
