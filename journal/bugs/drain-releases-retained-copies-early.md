# A recovery loses old files that a removal has moved beside a down member

Status: open

**Found by** a tester model.

**Effect.** With three voters, one member of a shard is down, and `server remove` moves files there. The other two members then lose their disks. `cluster recover` lost 24 of 300 old files.

**Cause.** A shard that is being drained [releases its retained copies](../retention-until-flush.md#limits) without waiting for a lagging member of their new home, as does a server that is short of space.

**Partial fix.** The command [lists these files](recover-omits-lost-files.md).

**Not built.** Waiting for that member would delay a removal by up to 10 minutes, or make the drained shard's replicas copy every retained blob. It would leave the same loss after those 10 minutes.

**Workaround.** Remove a server only while all others are up, or use five voters.

**Test.** `test_restore_limits.py::test_recovery_keeps_old_files_that_a_removal_has_moved`, an expected failure.
