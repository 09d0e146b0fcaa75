# The upgrade from format 1 accepts a disk of another cluster

Status: open

**Found by** a developer model, as the remainder of [the foreign map](foreign-map-adopted.md).

**Effect.** At the first start after the upgrade, one server has the data directory of an earlier cluster with the same keys and the same
addresses. If its map has the higher version, all servers take it, and may delete replicas by it. With a lower version, the disk
counts as an old backup of that server. An emptied server also [cannot distinguish](empty-server-refuses-restored-cluster.md) two such clusters.

**Cause.** Format 1 stores nothing that distinguishes the two clusters.

**No complete fix.** The two clusters can have equal maps, terms and log positions. A refusal of stored maps that are ahead of the map group's
log was rejected without a trial: a forced recovery of the map group depends on them.

**Test.** `test_cluster_identity.py::test_upgrade_ignores_the_map_of_another_format_1_cluster`. It raises the version of one
stored map in the fixture, and shows only that this map spreads.
