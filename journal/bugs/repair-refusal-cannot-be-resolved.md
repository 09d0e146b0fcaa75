# No removal of names ended a refusal of `fsck --repair-names`

Status: fixed

- **Found by:** a tester model, as a regression of [the check of duplicates](repair-discards-changed-duplicate.md).
- **Symptom:** Files had moved twice within the lost operations, and the repair refused six. After the unlink of all their listed names it still
  refused two, and so repaired nothing.
- **Cause:** Both inodes had a name row without an entry, which no `unlink` removes.
- **Fix:** A duplicate of a file to which no entry leads is discarded. The repair then restores the remaining names of the other inode.
- **Test:** `test_name_repair_limits.py::test_removal_of_all_listed_names_resolves_a_refusal`.
- **Cost:** None.

The same tester followed the manual's "copy the file from each of its names" through one mount, and 11 of 22 copies had the other inode's content.
A client keeps one home for each file id. The manual now requires one process for each name; the confusion itself is part of
[an open bug](recover-leaves-partial-transactions.md).
