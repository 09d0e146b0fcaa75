# The dashboard reports an outage after all servers were restored

Status: fixed

A tester model restored all servers from a backup that predates a join. A running dashboard then reported `hlfs_cluster_serving 0` for
a healthy cluster.

**Cause.** A client never replaces its cluster map by an older one.

**Fix.** If every server that answers has an older map, the dashboard asks through a new client, and keeps that one if the cluster serves.

**Test.** `test_restored_cluster.py::test_running_dashboard_follows_a_restore`.

**Cost.** A second round of status requests in that state. Not measured.

Mounts have [their own fix](client-outlives-restore.md).
