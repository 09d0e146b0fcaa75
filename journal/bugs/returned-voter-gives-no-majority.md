# Three of five voters are up, and the shard does not serve

Status: fixed

**Found by** a tester model.

**Symptom.** Servers 0, 1 and 2 of five are stopped 10 s apart, and 0 starts again. All writes fail until another server returns.

**Cause.** Server 2 cannot be excluded, so the restarted voter awaits its answer, and a quorum with an unconfirmed voter needed four members.

**Fix.** With two [excluded voters](../passive-voters.md), every quorum contains two of the three active ones. Two confirmed active voters therefore intersect every other quorum
on an intact disk, and decide each election and commit by themselves. The excluded voter only adds the third copy, so it counts although it is unconfirmed. An empty disk still does not count.

The argument must also hold for the neighboring configurations. A voter is passive before and after its exclusion, so they have the same active voters, unless
one promotes a learner or the latest has removed a voter. `has_fixed_active_voters` requires that neither is possible.

A second tester model blocked shards by starting the excluded voter within 1 s of the third failure. The leader still led, and ended that exclusion, so the voter no longer counted.
Beside two exclusions, one now ends only after its voter is confirmed (`ExcludedVoterThatReturnsAtOnceReplacesAThirdFailedOne`).

**Not covered.** The group waits for a fourth voter [while it has a learner](returned-voter-waits-during-move.md), or if an active voter has restarted too, whose disk may be the old one.

**Test.** `RaftFiveVoterTest.RestartedExcludedVoterReplacesAThirdFailedOne`; the two tests after it cover the limits.
