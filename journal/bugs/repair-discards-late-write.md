# A write that was buffered across an accepted data loss can be discarded

Status: fixed

- **Found by:** a tester model, as the remainder of [the check of duplicates](repair-discards-changed-duplicate.md).
- **Symptom:** A client with buffered writes was paused. Appends to those files and their moves were then lost, and the client resumed after
  `cluster recover --accept-data-loss`. Of 33 confirmed writes, 13 were not visible through their names, and `fsck --repair-names` discarded them.
- **Cause:** The client writes to the inode that the lost move has left behind. That write has an old `ctime`, and the two inodes count their data
  versions independently, so the duplicate looks like an ancestor of the other inode.
- **Attempts:** The comparison of data versions covers only a loss without writes of that file. Refusing every duplicate with other content
  would refuse each file that was written within the lost time, and offer no name through which to save the write.
- **Fix:** The recovered shard serves only after [the rebuild](../rebuild-of-derived-rows.md), so the write reaches the one remaining inode. Where a shard serves
  earlier, the rebuild compares the extents of both inodes, and copies a differing duplicate to `/lost+found`.
- **Test:** `test_name_repair_limits.py::test_repair_discards_no_late_buffered_write` with `loses_append`, and `NameRepairTest.DuplicateWithANewWriteIsKept`.
