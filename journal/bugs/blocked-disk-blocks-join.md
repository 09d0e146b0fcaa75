# A member with a hung or full data disk blocks a join, and then its own removal
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `cluster join` times out. `server remove` of that member, the remedy of `SHARD_NOT_CREATED`, was accepted, but
  `rebalance wait` timed out too, until the member was killed.
- **Cause:** The members of a new shard are fixed until it is created. The creation skipped only a member that did not answer status
  requests. This member answers, but cannot store the map or open the replica.
- **Fix:** The removal is fixed, and finishes the join too. The creation skips a member that is being removed and has, for
  `removal_timeout` (5 s), lacked a working replica of a new shard. No table names
  such a shard, so it has no acknowledged write.
- **The join:** If an active member has lacked such a replica for 5 s, and is full or reports another blocked replica, the shard is abandoned. Its successor is planned
  without that server, so it has three copies from the start. Without the second condition, a server that is only slow to open its replicas would change the placement.
- **Cost:** The abandoned shard ids. The join still waits if fewer than three other servers are usable, or if the joining server is the blocked one.
  A later plan may still move a replica to the blocked server. The leaving member then stays, and `rebalance wait` waits.
- **Test:** `DegradedServerTest.JoinBesideAHungDiskCreatesItsShardsOnWorkingServers`; `test_join_beside_blocked_disk.py`.
- **Attempts:** Skipping any blocked member finished the join in 8 s, and was reverted. Such a member is never replaced automatically,
  so files would move from shards with three copies to shards that keep two. Requiring a reported disk fault of a member that is being removed
  missed the hung disk, because its other replicas have no leader once they leave their groups.
