# `cluster restore` continues from an outdated retained copy

Status: fixed

Found by a tester model. Files moved shortly before a rolling backup, were changed, and moved again between the copies. 36 of 300 lost
changes from before the backup.

**Cause.** Any retained copy made the command skip the import, although an older copy of another shard had a later generation.

**Fix.** It imports the later generation, to a shard without a retained copy. If the forward row proves a further move of which no copy
remains, it lists the file and needs consent.

**Test.** `RestoreTest.RetainedCopyOfAnEarlierMoveDoesNotReplaceALaterVersion`.

**Cost.** None.
