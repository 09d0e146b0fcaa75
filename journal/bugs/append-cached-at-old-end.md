# A descriptor reads its own append at a wrong offset
Status: fixed

- **Found by:** a tester model.
- **Cause:** before Linux 6.6, an append with `O_RDWR` is cached at the size that the kernel assumes.
- **Fix:** an earlier change, which [page-cache.md](../page-cache.md#writing-only-the-stores) describes with its cost: those pages are dropped
  before the reply. [A race with concurrent readers remains](append-read-at-assumed-offset.md).
- **Test:** `test_mount_content.py::test_append_is_not_cached_at_an_outdated_end`.
