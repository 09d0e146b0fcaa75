# Deleting small files from a full cluster freed no space
Status: fixed

A tester model filled three disks with files of 16 KiB and deleted a quarter of them. Writes still failed 130 s later.

**Cause.** Their content is in the rows, and only further writes, which a full cluster refuses, triggered a compaction.

**Fix.** With less free space than four reserves, a table file with 10% of deletions is compacted. Compactions are limited to a quarter of the reserve, and a
full server flushes every 10 s.

**Test.** `test_deleted_small_files_return_their_space` searches the table files for the deleted content. Its first version checked only the free space, and a
tester model showed that it passed without any deletion.

**Cost.** More compactions on a nearly full disk, and at most 512 MiB in one; not measured.
