# `cluster restore` continues from an outdated retained copy

Status: fixed

Found by a tester model. Files moved shortly before a rolling backup, were changed, and moved again between the copies. 36 of 300 lost
changes from before the backup.

**Cause.** Any retained copy made the command skip the import, although an older copy of another shard had a later generation.

**Fix.** It imports the later generation, to a shard without a retained copy. Unless a copy predates the move that has left the best
version, it lists the file and needs consent. A first fix did that only if the forward row proved a further move; a second tester got 13
outdated files of 500 by deleting them instead.

**Test.** `RestoreTest.RetainedCopyOfAnEarlierMoveDoesNotReplaceALaterVersion`, `DisjointCopiesTest.VersionFromBeforeTheBackupIsListed`.

**Cost.** A file is also listed if all copies of its former shard follow a move between the copies, although it has lost nothing.
