# The repair after `cluster recover` undoes unlinks that were acknowledged after the recovery

Status: fixed

Found by a tester model. A shard lost the departures of files, and a client unlinked them on their serving homes. After the repair, 25 of
320 names existed again.

**Cause.** The repair preferred an inode with a name to a later orphan. After 15 to 30 s, the orphan and its tombstone were gone too.

**Fix.** While any shard awaits the repair, the serving ones keep the tombstones of moved files. Such a tombstone, or an orphan of a later
generation, moves the inode of a waiting shard to `/lost+found`.
Erasing it was tried first, and broke the rule that the repair discards no named inode's content.

**Test.** `ForcedRecoveryTest.RepairRevivesNoFileThatWasUnlinkedAfterTheRecovery`.

**Cost.** One row for each moved file that is deleted before the repair has ended.
