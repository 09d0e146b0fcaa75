# A member with a hung or full data disk blocks a join, and then its own removal
Status: open

- **Found by:** a tester model.
- **Symptom:** `cluster join` times out. `server remove` of that member, the remedy of `SHARD_NOT_CREATED`, was accepted, but
  `rebalance wait` timed out too, until the member was killed.
- **Cause:** The members of a new shard are fixed until it is created. The creation skipped only a member that did not answer status
  requests. This member answers, but cannot store the map or open the replica.
- **Fix:** The removal is fixed, and finishes the join too. The creation skips a member that is being removed and has, for
  `removal_timeout` (5 s), lacked a working replica of a new shard. No table names
  such a shard, so it has no acknowledged write.
- **Still open:** The join waits until the member recovers, is stopped or is removed. A new shard with two blocked members has no
  majority, so these must also be stopped.
- **Cost:** None. As after the removal of a server that is down, the new shard has two copies until its third is rebuilt.
- **Test:** `test_join_beside_blocked_disk.py`. `test_join_finishes_beside_blocked_member` is an expected failure.
- **Attempts:** Skipping any blocked member finished the join in 8 s, and was reverted. Such a member is never replaced automatically,
  so files would move from shards with three copies to shards that keep two. A safe fix must place new shards on other servers.
  Requiring a reported disk fault missed the hung disk, because its other replicas have no leader once they leave their groups.
