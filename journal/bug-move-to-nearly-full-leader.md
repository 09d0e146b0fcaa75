# A move that did not fit on the destination's leader restarted without end
Status: fixed

A tester model renamed a file of 160 MiB to a shard whose leader had 60 MiB. The move filled that disk 15 times in 70 s, and the status named no lack of space.

**Cause.** The check of free space required only a majority. An upload also needs the leader's copy, and the full leader's transfer of its leadership
canceled the move, which freed the disk again.

**Fix.** The move is refused before it copies anything, and the status names the server. It begins once that server has space or no longer leads.
Finishing it under another leader was not built: it would fill that server, and leave part of a file that had three copies with two.

**Test.** `LargeMoveTest.MoveThatDoesNotFitOnTheLeaderIsRefusedBeforeItFillsTheDisk`.

**Cost.** The file stays usable at its old home, but `rebalance wait` and a drain wait for the space.
