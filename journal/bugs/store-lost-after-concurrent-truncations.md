# A store of a former value was lost after two concurrent truncations
Status: fixed

- **Found by:** a developer model, as the cost of [the rule against their deadlock](../concurrent-truncations.md#the-pages-after-the-truncation). It had no reproduction.
- **Symptom:** two mounts have dirty pages of a mapped file of 8 MiB. One truncates it to 4 MiB, and the other to 8 MiB. After both calls, the second stores a byte's
  former value at 7 MiB, and `msync` succeeds. The file had a zero there in 6 of 6 rounds with that order. The window was not 40 ms, but the writeback of all earlier dirty pages.
- **Cause:** each truncation stopped waiting for the other mount's invalidation, which starts at offset 0 and is blocked by the first dirty page. `fuse_do_setattr` drops
  no page if the size is unchanged. The store therefore equaled the base of an outdated page.
- **Fix:** the recall of the removed range drops all its pages, not only the changed ones. The home repeats that recall after the commit, for the pages that were read meanwhile.
  A truncation waits there only for one with a higher size, so no cycle arises.
- **Rejected:** an `EIO` at the next `msync` would fail every such pair of truncations, since they block only with dirty pages. A higher size in the reply would make the
  kernel drop all pages, but a reader could see it.
- **Cost:** one more round trip from the home to each other mount that has the file open with `O_RDWR`. Such a truncation took 2.5 to 4.2 ms instead of 2.3 to 3.4
  (six runs of 100 each, at a load average of 130).
- **Test:** `test_mount_concurrent_truncations.py`. It does not force a read between the two recalls.
