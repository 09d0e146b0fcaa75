# `cluster recover` discards the longest surviving log

Status: fixed

Found by a tester model. Three of five servers were excluded, and the last two lost their directories. 121 to 400 of 400 files that the
third server had stored gave `ENOENT`.

**Cause.** A learner reports no required position. The servers that stopped first still voted in their own logs, and the empty servers
elected one of them. The map group had the same bug.

**Fix.** Once a majority of the voters is lost, a forced replica supports only the longest reported log. The command first makes the server
with that log a voter, and refuses while a member that may have a longer one is down and not named. This replaces the rule by which any
learner took the place of the first of two lost voters, whose quorum could be disjoint from that of an old configuration.

**Test.** `test_recovery_after_exclusions.py`, `ForcedRecoveryTest.LongestLogOfExcludedMembersContinuesAndAwaitsRebuild`.

**Cost.** The operator must start or name such a member.
