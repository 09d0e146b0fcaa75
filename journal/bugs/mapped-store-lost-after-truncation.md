# A mapped store is lost after another mount's truncation
Status: fixed

- **Found by:** a tester model.
- **Symptom:** one mount cleared a table with two calls of `truncate`. Another one then set a flag again through its mapping, and `msync` succeeded. The flag was lost in 4 to 7 of 20 rounds.
- **Cause:** only `fsync` and `close` waited until other mounts had dropped their outdated pages, and the library's `close` only after a write. The store equaled the byte of such a page.
- **Fix:** each [truncation](../concurrent-truncations.md) and each hole waits for that itself. A holder also [updates its size](mapped-store-lost-after-extension.md)
  before it answers, because the store would get SIGBUS after the first call has lowered it.
- **Test:** `test_mount_removed_stores.py::test_later_store_of_the_former_value_is_kept`.
- **Cost:** a second recall in these calls, if another mount has the file open with `O_RDWR`. A tester model measured a quarter of the former rate, in one run,
  for two such mounts that both write and truncate.
