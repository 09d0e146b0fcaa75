# A flush replaces the `mtime` that another mount has set
Status: fixed

- **Found by:** a tester model.
- **Cause:** the home first timestamped the flush, and [later the write](../page-cache.md#the-time-of-a-write), but applied that time even
  after a later `utimensat`.
- **Fix:** the inode records when its time was set, and a write carries its age. The time stays only if the age proves that the write was
  earlier, so a slow client clock cannot hide a change. Calls that are closer than [one small message's transit time](slow-flush-replaces-explicit-mtime.md) count as concurrent.
- **Tests:** `test_mount_write_completion.py::test_flush_keeps_a_later_mtime_of_another_mount` and
  `test_write_replaces_an_earlier_mtime_of_another_mount`.
- **Cost:** 9 bytes in such an inode, and one field in a write request.
