# The upgrade from format 1 accepts a disk of another cluster

Status: fixed for a newer map; the remainder has no fix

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
of the first start was not built.

**Check of the proof.** A second model found it incomplete: it holds only for a foreign disk whose map is not newer. A stored map is committed, so a majority of the map group has it in its logs.
The peers' stored maps do not suffice, because after a crash only the leader may have applied the last version.

**Fix of the newer map.** A member of the map group whose map has no id suspends its replicas before they send anything, and passes its map to no server. It asks all servers for the newest map in their
logs, rows and files, and continues once one has at least its version. Nobody confirms the foreign map. After a restart of all three voters the group waits for each, so the cluster does not serve
until the operator has emptied that directory; the status and the server's log name it.

**Remainder.** A map that is not newer (the proof above), and two foreign disks, which confirm each other. With one or two voters the check is off: a sole voter commits alone, and a second one may lack those maps.

**Cost.** One round of requests at the first start after the upgrade. If the only other copy of a member's map is lost, or the directories are copies from different times, that member waits for `hlfs cluster restore`.

**Test.** `test_cluster_identity.py::test_upgrade_ignores_the_map_of_another_format_1_cluster`. It raises the version of one stored map in the fixture.
