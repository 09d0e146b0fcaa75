# A move that did not fit on the destination's leader restarted without end
Status: fixed

A tester model renamed a file of 160 MiB to a shard whose leader had 60 MiB. The move filled that disk 15 times in 70 s, and the status named no lack of space.

**Cause.** The check of free space required only a majority. An upload also needs the leader's copy, and the full leader's transfer of its leadership
canceled the move, which freed the disk again.

**Fix.** The leader refuses the move before it copies anything, and passes its leadership on until it has that much space. The move then finishes
under another leader. A first fix only refused it, so `rebalance wait` and a drain waited for the space.

**Test.** `LargeMoveTest.MoveThatDoesNotFitOnTheLeaderFinishesUnderAnotherOne`.

**Cost.** As with any full follower, that server fills up to its reserve, and part of the file has two copies (`BLOBS_MISSING`) until it gets space.
