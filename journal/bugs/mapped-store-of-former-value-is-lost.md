# A mapped store is lost if it equals the byte of an outdated page
Status: fixed

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** one mount changes a byte from `A` to `B` and closes the file. Another one then stores `A` through a mapping, and `msync`
  succeeds. The file kept `B` in 4 of 5 consecutive rounds, without any fault. A file lock around both changes avoids it.
- **Cause:** the kernel reports a dirty page, not its stores. The mount [writes the bytes that differ from its copy](../page-cache.md#writing-only-the-stores),
  and it drops outdated pages at most every 500 ms. Until then such a store changes no byte of the page.
- **Fix:** the other mount's `close` or `fsync` [waits until the page is dropped](../write-delegations.md). If the mapping's mount does not answer, its `msync` fails with `EIO`.
  A truncation [waits itself](mapped-store-lost-after-truncation.md).
- **Test:** `test_mount_foreign_changes.py::test_store_of_a_former_value_follows_a_synced_write_of_another_mount`.

## Attempts

Three were built as prototypes, and none was kept. Each cell is one run of 1,000 rounds with an `msync` each, on Linux 7.3 at a load average
of about 120. In the last column, two mounts increment separate counters in one page, which must work.

| Prototype | Store of `A` alone | With a second store in the page | Separate counters: `EIO` on each mount |
|---|---|---|---|
| Unchanged | 975 lost | 205 lost | 0 and 0 |
| Drop the pages at each notification, without the 500 ms | 238 lost | 248 lost | 0 and 0 |
| Refuse a dirty page that equals its base, if the home's page differs | 0 lost, 971 refused | 217 lost | 14 and 15 |
| Refuse each page with an unmodified byte that differs at the home | 0 lost, 963 refused | 0 lost, 983 refused | 877 and 493 |

The notification races with the writer's reply, so an immediate drop only shortens the interval. It also makes every reader drop the
whole file at each foreign write. The last prototype fails `test_stores_of_two_mounts_to_one_page_are_merged`.
Writing the whole page, as 0.1.0 did, keeps this store, but undoes the other mount's bytes whenever the store was elsewhere in the page.

**No rule at write-back can be right, not even a refusal.** `fuse_page_mkwrite` sends no request, so the mount can neither see nor
delay a store, and `fuse_writepage_locked` sends the whole page. Let the page hold `A.`, and the other mount write `B` to its first byte.
A program that stores `AX`, and one that stores only `X` to the second byte, cause the same requests. The first needs `AX` or an error.
The second needs `BX` and success, because mounts may change different bytes of one page.

**The design that was later built:** the writer's `close` and `fsync` could wait until all other mounts have dropped their pages. A FUSE server never learns of `mmap`, so the
home would have to register each `O_RDWR` open before its first read, and keep that across failovers and moves. Each commit of a shared database
would wait for all its other mounts, and for 15 s if one is paused. That mount could still store to its outdated page, so it would also need
to refuse write-backs after its registration has expired.
