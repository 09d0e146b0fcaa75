# After a refused `cluster recover`, the return of a voter revives no shard

Status: fixed

**Found by** a tester model. Release 0.3.0 does not have it.

**Symptom.** Servers 4, 3 and 2 of five fail 10 s apart. `hlfs cluster recover 2 3 4` fails after 15 s, because no majority remains. When server 4 then starts, every shard still waits for server 2 (3 of 3 runs).
Without the command, they serve within 8 s.

**Cause.** The command had made the two remaining voters treat no voter as passive until they know a leader. That also disabled
[the quorum of two confirmed voters and an unconfirmed excluded one](returned-voter-gives-no-majority.md).

**Fix.** A candidate wins with a quorum of either rule. If only the usual one gives it a quorum, it keeps the passive voters. That also covers a command that times out or is interrupted.

**Cost.** None.

**Test.** `RaftFiveVoterTest.ExcludedVoterReplacesAThirdFailedOneAfterAnOverrideWithoutMajority`.
