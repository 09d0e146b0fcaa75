# The repair of names discarded a duplicate inode with confirmed changes
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After an accepted data loss, a file had an inode on two shards. `fsck --repair-names` discarded the one on which a user had
  since made a hard link, `chmod` or `setxattr`. The same happened to a rename, and to a new value of a directory's extended attribute.
- **Cause:** `may_discard_duplicate` took a duplicate for unchanged if its `ctime` was not above that of the other inode. Any later change
  of the other inode made that true. For a directory, it compared only the number of extended attributes.
- **Fix:** a move stores its source shard and the `ctime` in the inode. A duplicate is discarded only if the other inode's last move left
  that shard with all its changes, or if both have the same state, including a digest of their names and extended attributes.
- **Test:** `NameRepairTest.ChangedDuplicateIsKeptIfTheOtherInodeChangesLater`, `DuplicateDirectoryWithAChangedXattrIsKept`, and
  `test_name_repair_limits.py::test_changed_duplicates_prevent_every_change`. `UnchangedDuplicateIsDiscardedIfTheOtherInodeChanges` shows
  that a `chmod` of the kept inode alone causes no refusal; an append does.
- **Cost:** the row of a moved inode has three new fields of about 16 bytes, which older servers ignore. The repair now refuses two differing
  inodes if the kept one has moved more than once since they separated, or was moved by an older server. It also refuses a duplicate directory
  in which a file was created through the old name.
- **Failed attempt:** comparing only the `ctime`. A second tester model paused a client with buffered writes until after the recovery. They got
  their old time, and the repair discarded 13 of 33. The move now stores the data version too: `test_repair_discards_no_late_buffered_write`.
- **Limit:** such a write [is still discarded](repair-discards-late-write.md) if the loss included other writes of that file.
- **Rejected design:** comparing only the states. A rename of the duplicate after the loss then looks like a lost rename, which must be
  repaired.
