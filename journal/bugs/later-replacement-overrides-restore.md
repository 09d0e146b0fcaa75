# A replacement or several servers that joined after the backup override a restore

Status: fixed

- **Found by:** a developer model, as the remainder of [the later server](later-server-overrides-restore.md).
- **Symptom:** All servers are restored, and then servers that joined after the backup start with their data directories.
  - If fewer than three servers of the backup are usable in their map, the restored servers take that map.
  - A new client whose configuration lists a later server can take that map too, above all if several later servers elect a leader of their own shards.
  - So can a client that lists a removed server which missed the restore. A tester model's `status --wait` then timed out in 5 of 5 runs.
  - From reading: either can lose writes since the restore. So can later servers that elect a leader of the map group or of a restored shard,
    and one that has the address of a server in the backup's map.
- **Cause:** Map versions and terms do not identify a history. The same messages must repair one old disk whose former peers are removed or lost.
- **Fix:** [`hlfs cluster restore`](../history-id.md). Such servers have an abandoned history id, and suspend their replicas at the first contact with a restored server.
- **Test:** `test_restored_cluster.py::test_restored_cluster_ignores_a_later_replacement_or_group`.
