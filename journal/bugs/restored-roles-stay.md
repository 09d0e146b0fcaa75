# After a restore, a group keeps five metadata members

Status: fixed

Seed 13480 of the campaign restored a cluster whose rebalance then never finished.

**Cause.** The restore gave all voters the role of the selected log, with the current version of the placement. They were also the planned members, so the leader had no reason
to log another configuration, and no member became a blob holder.

**Fix.** A leader logs a configuration whenever a role differs from the placement.

**Test.** `RaftReplicationTest.LeaderCorrectsRolesThatDifferFromThePlacementOfTheLoggedVersion`.

**Cost.** None.
