# A mapped store reappears after another mount's truncation
Status: fixed

- **Found by:** a tester model.
- **Symptom:** one mount stored through a mapping, without `msync`. Later, another one truncated and rewrote the file, or punched a hole. The result had the store.
- **Cause:** these calls recalled only buffered writes, because [two truncations](../concurrent-truncations.md) would wait for each other's stores.
- **Fix:** the recall names the removed range, and the holders commit their stores in it.
- **Not changed:** an unsynced store and another mount's later `write` of the same bytes are concurrent changes, which need a lock.
- **Tests:** `test_mount_removed_stores.py::test_earlier_stores_are_removed` and `test_concurrent_truncations_remove_the_stores_of_both_mounts`.
- **Cost:** each other mount with an `O_RDWR` descriptor compares its cached pages in that range.
