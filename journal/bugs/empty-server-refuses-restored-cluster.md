# An empty server refuses its own cluster after a restore of format 1

Status: fixed

**Found by** a tester model, as a regression of [an earlier fix](earlier-cluster-adopts-empty-server.md).

**Effect.** An upgraded cluster was restored from a backup of format 1, and one server started empty. It took no id, and its
shards had no leader.

**Cause.** The backup has no creation id, so the cluster drew a second one. The empty server's `.last-map` file had the first.

**Fix.** The file does not prevent the adoption if both clusters were created with format 1. An emptied server can therefore join
an earlier cluster of [that format](format-1-clusters-look-alike.md), as before the file existed.

**Test.** `test_last_map_record.py::test_empty_server_rejoins_its_cluster_after_a_restore_of_format_1`.

**Rejected.** A creation id that is derived from the old map. Two upgraded copies of one backup would accept each other's disks.
