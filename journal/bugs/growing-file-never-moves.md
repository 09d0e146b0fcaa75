# A growing file never finished moving

Status: fixed

A tester model found it. A file that grew by 6 MiB/s never moved under a limit of 4 MiB/s.

**Cause.** The first pass followed the file's end, and nothing made the later rounds converge.

**Fix.** The first pass omits changed blocks beyond the initial size.
Once a round fails to halve the changed blocks, the move stops waiting for its limits,
and writers may change one block for every three that it copies. The lock is taken with at most three changed blocks, or after 32
rounds.

**Test.** `LargeMoveTest.FileThatGrowsFasterThanTheLinkMoves`, `FileThatGrowsFasterThanTheLimitMoves`.

**Cost.** Such a writer is slowed to a third of the copy rate until the move ends. The move then exceeds `rebalance limit`, and
its shard's later moves wait for the excess.
