# Directories that return after a start with empty ones need a recovery

Status: fixed

Found by a developer model, as a regression of [the fix for empty starts](empty-start-hides-restore.md). Two of four servers ran with empty directories by mistake.
When their real directories returned, the groups with both servers showed `SHARD_LOGS_LOST` until `cluster recover --accept-data-loss`.

**Cause.** The empty servers caught up in their other groups, and their witnesses then described the new logs. So the real directories counted as restored in every group.

**Fix.** The witness keeps the replaced log's sequence, and the shards in which the new log has had neither a leader nor an entry. A directory with that sequence keeps its logs of those shards.
A backup has a lower sequence, and a recovery empties the list.

**Rejected.** Keeping the former witness until all replicas have a leader: the real directories would count as current also in the groups in which the empty ones have acknowledged writes.

**Cost.** Up to one synced write of a witness file for each replica of a new log that gets a leader, from the witness's thread.

**Remainder.** A tester model saw the integration test fail in 1 of 3 runs. The third member was leading and excluded one of the killed servers, so both empty directories caught up in
that shard. Both real ones are then outdated there, like two lost disks. The manual now has them return one at a time, and the test stops all servers at once, so that no leader excludes one.

**Test.** `EmptyStartTest`; `test_incomplete_copies.py::test_directories_return_after_an_empty_start_beside_a_serving_cluster`.
