# `cluster restore` continues from an outdated retained copy

Status: fixed

Found by a tester model. Files moved shortly before a rolling backup, were changed, and moved again between the copies. 36 of 300 lost
changes from before the backup.

**Cause.** Any retained copy made the command skip the import, although an older copy of another shard had a later generation.

**Fix.** It imports the later generation, to a shard without a retained copy. Unless a majority of a shard's copies predate the move that
has left the best version, it lists the file and needs consent. Two weaker rules failed a second tester: listing the file only if the
forward row proved a further move (13 outdated files of 500), and trusting one copy from before the move, whose server can have been down.

**Test.** `RestoreTest.RetainedCopyOfAnEarlierMoveDoesNotReplaceALaterVersion`, `OutdatedVersionTest.VersionFromBeforeTheBackupIsListed`.

**Cost.** A file that moved between the copies is listed without a loss if most copies of its former shard follow that move.
