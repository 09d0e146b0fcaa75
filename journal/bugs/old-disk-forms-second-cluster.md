# An old disk and emptied former members form a second cluster

Status: fixed

**Found by** a tester model.

**Effect.** A restored backup, or a server that was removed while down, gave emptied machines their former ids. Together they
served old names and acknowledged writes that the cluster never got, or made the current replicas discard their rows.

**Cause.** The answer of an empty replica ended a recovery like any other, also if most voters were empty. The resulting leader
then added the current members to its own group.

**Fix.** No recovery ends while a majority of the voters is empty. A replica that the map proves obsolete does not lead. A removed
server writes its witness file, and takes its former id from no older map.

**Test.** `test_former_members.py`, `IdentityTest.OldDisksAndEmptiedServersFormNoSecondCluster`, and two cases of
`RaftRecoveryTest`.

**Cost.** A shard that loses two data directories together no longer continues by itself, which could silently lose writes. It
reports `SHARD_LOGS_LOST` and needs `hlfs cluster recover`.

**First attempt.** A tester model showed that one empty voter sufficed if the old disk had an excluded member. A restarted voter now
awaits another log, so a restart of the only reachable copy needs that member or `hlfs cluster recover`.

**Limit.** Two cases equal a restart with one lost disk, and serve until a newer map arrives: two old disks of three beside an empty
former member, and a disk from the time of two servers beside the emptied other one. Both need that machine to have no witness of its removal.
[A later fix](restored-directories-adopt-former-member.md) narrows them to [an open bug](former-configuration-serves.md).
