# An earlier cluster's machine adopts a member whose disk was replaced

Status: fixed

**Found by** a tester model.

**Effect.** The member stayed `SERVER_DOWN`, because it had joined the earlier cluster with the same keys.

**Cause.** An empty server takes the first map that names it.

**Fix.** A server that knows no leader waits 2 s before it gives an id to an empty one. It cannot wait longer than a bounded time,
because its own recovery may need that server. If the current cluster does not reach the member meanwhile, its directory must be
emptied again.

**Test.** `IdentityTest.ServerWithoutALeaderDelaysTheAdoptionOfAnEmptyOne`.

**Cost.** A restart of all servers with one empty disk takes 2 s longer.
