# A very deep tree stalls the whole mount
Status: fixed

Found by a tester model: during a `find` in a chain of 12,000 directories, an unrelated `fstat` took up to 8 s.

**Cause.** `PathMonitor` walked the whole path of each watched directory on the event loop.

**Fix.** It visits each directory once. The last such walk, for the index of a check's ancestors, went with [`RequestGuard`](parent-after-remote-move.md).
The tester's script now measures at most 0.5 s, at a load average above 100.

**Test.** `NameRaceTest.ChecksOfADeepPathTakeLinearTime`. No cost.
