# After exclusions, `cluster recover` lets shards serve before the repair of names

Status: fixed

Found by a tester model. The two remaining voters lost their directories, or one was dead and the other empty but not named. During the
command, 60 to 106 old files gave `ENOENT` under both names.

**Cause.** The command compared the named empty servers with the voters of the map.

**Fix.** It also compares all empty and dead voters with the configuration of the longest log.

**Test.** `ForcedRecoveryTest.LongestLogOfExcludedMembersContinuesAndAwaitsRebuild`.

**Cost.** Those shards wait for the repair.
