# One join moved hard-linked files twice

Status: fixed

A tester model found it. A join made 317 moves for 295 files.

**Cause.** A file moved to the holder of its first name, which could still be about to hand that name off.

**Fix.** The home records the lowest name that it has handed off, and the file follows that one. The precopy predicts the same
name.

**Test.** `ManyShardsMoveTest.JoinMovesALinkedFileOnce`, `PrecopyTest.MovesClaimExactlyThePrecopiedBlobs`.

**Cost.** Three fields in the placement row, and an inode read for each released entry; not measured.

**Failed attempt.** Following the name that was released last depends on the order of the handoffs, which the precopy cannot
predict.
