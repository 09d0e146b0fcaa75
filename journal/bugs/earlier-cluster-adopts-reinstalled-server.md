# An earlier cluster's machine adopts a reinstalled member

Status: open

**Found by** a developer model, as the remainder of [the adoption of an empty server](earlier-cluster-adopts-empty-server.md).

**Effect.** A member has lost its data directory and its witness directory. A machine of an earlier cluster with the same keys lists
its address, and the current cluster does not reach it within 2 s. It joins the earlier cluster, and stays `SERVER_DOWN` until both
directories are emptied again. The current cluster loses nothing.

**No fix.** The server has no byte of its past. Its messages equal those of a restart of the earlier cluster with one lost disk, which
must recover without an operator.

**Test.** `test_former_members.py::test_earlier_cluster_does_not_adopt_an_empty_server`, with `is_reinstalled`.
