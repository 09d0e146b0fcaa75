# After `cluster recover` of lost logs, shards whose replicas had just moved stay at two copies

Status: fixed

Found by a tester model. All logs were lost within a minute of a join. After the recovery, three shards kept two voters, with
`REPLICA_BLOCKED: no member has reported a current log`.

**Cause.** The flushed configuration was that of a move which the map recorded as complete. No restart ends by such a configuration, and the
command had not forced the new member.

**Fix.** The new member's snapshot is the longest log, so [its promotion](recover-elects-shorter-log.md) ends the bug: 150 seeds pass with
that alone. For a voter that has flushed later in the move, a shard that starts to await the repair also gets a new placement version, as
does the map group. No test needs that second part.

**Test.** `ForcedRecoveryTest.GroupsWhoseRowsPredateTheEndOfAMoveGetAllTheirMembers`.

**Cost.** One log entry.
