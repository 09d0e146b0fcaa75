# The dashboard reports an outage after all servers were restored

Status: fixed

A tester model restored all servers from a backup that predates a join. A running dashboard then reported `hlfs_cluster_serving 0` for
a healthy cluster.

**Cause.** A client never replaces its cluster map by an older one.

**Fix.** If every server that answers has an older map, the dashboard asks through a new client, and keeps that one if the cluster serves.

**Test.** `test_restored_cluster.py::test_running_dashboard_follows_a_restore`.

**Cost.** A second round of status requests in that state. Not measured.

**Mounts** keep their newer map too: in one run, 2 of 12 reads did not end within 15 s. Their cached file ids are also newer than the
restored cluster, so [the restore](../docs/operations.md#restored-data-directories) includes their restart.
