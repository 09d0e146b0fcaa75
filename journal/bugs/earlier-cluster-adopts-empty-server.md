# An earlier cluster's machine adopts a member whose disk was replaced

Status: fixed

**Found by** a tester model.

**Effect.** The member stayed `SERVER_DOWN`, because it had joined the earlier cluster with the same keys.

**Cause.** An empty server takes the first map that names it.

**Fix.** A server that knows no leader waits 2 s before it gives an id to an empty one. It cannot wait longer than a bounded time,
because its own recovery may need that server. So the empty server also refuses another cluster than the one in its `.last-map` file,
unless the map lists it as joining. [A reinstalled machine](earlier-cluster-adopts-reinstalled-server.md) lacks that file.

**Test.** `IdentityTest.ServerWithoutALeaderDelaysTheAdoptionOfAnEmptyOne`,
`test_former_members.py::test_earlier_cluster_does_not_adopt_an_empty_server`.

**Cost.** A restart of all servers with one empty disk takes 2 s longer.
