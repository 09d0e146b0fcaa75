# After `cluster recover` of lost logs, shards whose replicas had just moved stay at two copies

Status: fixed

Found by a tester model. All logs were lost within a minute of a join. After the recovery, three shards kept two voters, with
`REPLICA_BLOCKED: no member has reported a current log`.

**Cause.** The flushed configuration was that of a move which the map recorded as complete. No restart ends by such a configuration, and the
command had not forced the new member.

**Fix.** A shard that starts to await the repair gets a new placement version, as does the map group. Its leader logs that.

**Test.** `ForcedRecoveryTest.GroupsWhoseRowsPredateTheEndOfAMoveGetAllTheirMembers`.

**Cost.** One log entry.
