# A server that joined after the backup destroys the restored cluster

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Three servers were restored from a backup that predates the join of a fourth. When the fourth one started, they took its map,
  deleted replicas and stopped serving. After `hlfs cluster recover`, the files written since the restore were gone.
- **Cause:** A restore keeps the creation id, and a server accepted every higher map version with that id, from any sender.
- **Fix:** The repair of maps between peers carries the sender's address. A server refuses the map of a sender that its own map does not list, if three of
  its listed servers are still usable in the offered map. It asks those in turn instead. The map leader's requests are accepted as before.
- **Test:** `test_restored_cluster.py::test_restored_cluster_ignores_a_server_that_joined_after_the_backup`.
- **Cost:** One optional field on the wire. While the map group has no leader, a server that has missed a join needs a listed server that is up and has the newer map.
  With an old disk and both of its former peers down, a second tester model could read 0 of 30 files instead of 9, and the status showed the old map.
- **Failed attempt:** The first fix also asked removed servers. That tester found that one which had missed the restore then supplied the refused map.
- **Rejected, by reasoning:** A refusal only while the receiver knows a leader would end at its next restart. A refusal of every unlisted sender would
  block a group that waits for one old disk whose former peers were all removed.
- **Remainder:** [A later map that retains fewer than three servers, and clients that take the later map](later-replacement-overrides-restore.md).
