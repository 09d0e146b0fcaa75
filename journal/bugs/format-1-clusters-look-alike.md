# The upgrade from format 1 accepts a disk of another cluster

Status: open

**Found by** a developer model, as the remainder of [the foreign map](foreign-map-adopted.md).

**Effect.** At the first start after the upgrade, one server has the data directory of an earlier cluster with the same keys and the same
addresses. If that disk has a replica of the map group and the higher map version, all servers take its map, and may delete replicas by it. With an equal
or lower version, the disk counts as an old backup of that server.

**Cause.** Format 1 stores nothing that distinguishes the two clusters.

**Partial fix.** Until the map has an id, no shard starts, and only the map group passes the map on. A disk outside the map group with a higher
map version is then reported as another cluster's. The first attempt filtered only the repair of maps between peers, and failed in 1 of 3 runs;
from reading, each server's routers fetch maps too.

**No complete fix.** In one run, cluster A has the disks a0, a1 and a2. In the other, an earlier cluster B with the same keys, addresses and
commands has left b1. Maps, terms and log positions can be equal. The only random value, the log's id, is known to no peer, and rows may differ legally,
because each replica flushes at other positions. An upgrade command that names the servers would see the same disks, so it could only ask for consent, and every upgrade
would need it. A comparison of all rows at one position would reveal b1, and `hlfs fsck --compare-replicas` makes one, but only after the elections. Making it a condition
of the first start was not built. Neither was a refusal of a stored map that is newer than the logs of a majority of the map group: it would cover the higher
version, but not an equal or lower one.

**Check of the proof.** A second model found it incomplete: it holds only for a foreign disk whose map is not newer. A stored map is committed, so a majority of the map group has it in its logs.
A member could wait for that evidence before it starts its replica or passes its map on, which would stop the case that deletes replicas. The peers' stored maps do not suffice, because
after a crash only the leader may have applied the last version. So it needs a request that reports the newest logged map before any election, and that is still not built.

**Workaround.** Upgrade only a cluster whose status is healthy under release 0.1.0, and change no disk before the first start.

**Test.** `test_cluster_identity.py::test_upgrade_ignores_the_map_of_another_format_1_cluster`, an expected failure for `in_map_group`. It raises the version of one
stored map in the fixture, and shows only that this map spreads.
