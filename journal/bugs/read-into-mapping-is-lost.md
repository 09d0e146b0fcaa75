# A read into a shared mapping is lost
Status: fixed

- **Found by:** a tester model, and a developer model that checked `direct_io` as a fix for another bug.
- **Symptom:** on Linux 6.6 or later, `readinto` from a small file into a mapping of another file left zeros there, although `msync`
  succeeded: 143,360 of 16,384,000 bytes while another process opened the mapped file.
- **Cause:** files of up to 16 KiB, and some first opens of larger ones, bypassed the page cache. `fuse_get_user_pages` then pins the buffer
  until the reply, and an invalidation of the mapped file removes the pinned pages from its cache.
- **Fix:** every readable descriptor uses the page cache. [Reads that must bypass it](direct-read-into-mapping-is-lost.md) remain.
- **Tests:** `test_mount_delayed_readers.py::test_read_into_a_shared_mapping_is_stored` and `NoReadOnlyOpenBypassesThePageCache`.
- **Cost:** the gains of bypassing in [fuse-caching.md](../fuse-caching.md) and [mount-throughput.md](../mount-throughput.md) are gone. Not
  measured again.
