# The cluster map grows until its servers abort

Status: fixed

**Found by** two tester models.

**Effect.** After about 450 weight changes on 40 servers, the members of the map group aborted, and again after each restart.

**Cause.** Each join, removal, failure and weight change added a layout table, and none was dropped. The map is one log entry of
at most 8 MiB, which a fatal check enforced.

**Fix.** Once all shards have finished their layout work, the leader empties all tables but the first and the last two. A client
with a dropped epoch guesses by the newest table and is redirected. While unfinished rebalances hold 3 MiB of tables, commands
that need another one fail; from 4 MiB on, joins fail too and automatic tables are postponed. An oversized map is an error.

**Second fix.** With one weight change after the other on 48 servers, the shards were never idle together, and change 248 was refused.
Each shard now reports its oldest epoch. Above 256 KiB of tables, the leader drops those before the oldest one's predecessor without
waiting. All 650 changes then succeeded in one run. A second one, at a load average above 200 on 32 cores, ended at change 469,
which the map group did not confirm in time (`NotLeader`). Its map had 266 kB; [the cause was not found](unconfirmed-change-reports-follower.md).

**Test.** `MapSizeTest`, `IdentityTest.IdleClientContinuesAfterItsTableWasDropped`.
`ContinuousChangesKeepOnlyTheTablesThatDirectoriesUse` fails without the second fix.

**Cost.** An empty table keeps 2 bytes. While tables are postponed, the replicas of a failed server are rebuilt but its files do
not move.
