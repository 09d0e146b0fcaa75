# A recovery that recognizes no loss repeats data versions

Status: fixed

Found by a developer model from the code. In the simulator, one of three servers was lost, one was behind, and the third had an old disk that its witness did not reveal.
After `cluster recover`, all 20 files got the versions of their lost writes again. A client caches content by that version.

**Cause.** Only the marking of a shard for a rebuild raised the map's `recovery_count`, from which new versions start.

**Fix.** Each `cluster recover` raises the count as soon as the map group has a leader. The shards do not wait for that, because they must be able to serve without a map group.
So a recovery that cannot revive that group raises nothing, and [leaves the shards down](recover-without-map-serves-unrepaired.md) whose loss it recognizes.

**Test.** `ForcedRecoveryTest.DataVersionDoesNotRepeatAfterAnUnrecognizedLoss`.
