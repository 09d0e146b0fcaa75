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

**Limit.** At least half of a former configuration's voters can return with old disks while all its other voters are empty and
have lost their witness files. Until one of them learns a newer map, that equals a restart with one lost disk, and they serve.
