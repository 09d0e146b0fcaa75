# A leader or a mount with a stopped clock uses an old name

Status: fixed

**Found by** a tester model.

**Effect.** After such a pause, a leader showed a name from before a rename, and a mount unlinked a file through a directory's
former name.

**Cause.** Both took their leases for valid, because their clocks showed no elapsed time.

**Fix.** A follower attests the leader's term for each read. A client checks its leases against the clocks of servers.

**Test.** `StoppedLeaderScenario`, `test_mount_stopped_clocks.py`.

**Cost.** Two messages per read, and less caching on mounts. See [stopped-clocks.md](../stopped-clocks.md) and
[stopped-client-clocks.md](../stopped-client-clocks.md).
