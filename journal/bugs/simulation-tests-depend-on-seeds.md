# Directed simulation tests passed only with some seeds

Status: fixed

Each change of a protocol changes what a seed does, so these tests failed after unrelated changes. They were found by adding an offset to the seed in `Simulator`'s
constructor and running all directed tests.

| Test | Failing offsets | Cause | Change |
|---|---|---|---|
| `ShardOfALostServerDrainsOnlyAfterItsRebuild` | 1 of 40 | It took the removal of the lost server as the end of the rebuild. The same condition permits that removal and the first move, and the leader proposes the removal at its next tick | At the first move of each shard, the disks of all three holders must have every blob that the lost server had |
| `LookupFindsTheEntriesThatTheSuccessorHasAdopted` | 13 of 30 | It needed a directory to move before its handoff, which random start delays decide | The directories are created on the new shard, whose weight then rises. It passes with 31 of 31 offsets, and detects its bug with all of them |
| `FullDestinationBlocksOnlyItsMovesUntilSpaceReturns` | 2 of 12 | It read the status 5 s after the disks filled. With random timing, the first refused move can end just after that | It polls for a reason, for at most one more timeout of a move |
| Three cases of `RequestExpiryTest` | 1 of 4 | The expiry is promised for clock rates within 0.1%, and simulated ones differ by up to 5% | Their clocks differ in rate by at most 0.1% |
| `SlowFlushKeepsALaterExplicitTime`, `WriterThatHasNotObservedALeadReplacesAnExplicitTime`, `OnlyALaterWriteReplacesAnExplicitModifyTime` | 2, 2 and 1 of 3 | Simulated clocks differ in rate by up to 5%, which over a write's age exceeds the tests' distance between the two calls | Their clocks differ in rate by at most 0.1% |

The last row is a limit of the library, whose files have no [write delegation](../write-delegations.md). If a buffered write and another client's `utime` are closer than the
clocks' drift during the write's age, either can set the time. With 100 ppm and one second, that is 0.1 ms. A margin of 5% would make the write win for 50 ms after it.
