# A passive voter with the longest log blocks three intact voters

Status: open

**Found by** a tester model.

**Symptom.** Server 3 of five is excluded. Servers 1 and 4 are cut off as 3 returns, and 0, 2 and 3 commit writes. Within about 0.5 s, 0 and 2 fail, and 1 and 4 return. The three elect nobody
until 0 or 2 starts, or `hlfs cluster recover` names them. Nothing is lost. Release 0.3.0, which has no [passive voters](../passive-voters.md), serves.

**Cause.** Server 3 has not yet stored the two entries that make it active, so it may not campaign. It votes for no shorter log, and rightly so: it has the only reachable copy of those writes.

**Attempt that failed.** Passive voters were allowed to campaign. The three then elected server 3, but `OldDiskGivesNoTermTwoLeaders` got two leaders in one term with a single old disk:
server 4 votes for 3, restarts with that disk, is confirmed by 0, 1 and 2, and elects one of 0 and 2, while the request of 3 to server 1 is delayed. The change was undone.

These were not built:

| Option | Result |
|---|---|
| The passive voter votes for a shorter log | Loses the acknowledged writes |
| It counts for no commit of a write | The entries that end its exclusion need it too, and give it the longest log |
| One entry ends the exclusion | Shortens the window. A new leader still needs the passive voter for its first entry, which precedes that one |
| An active voter copies the longer log without a leader | Seems safe, since a later log position contains every committed entry of an earlier one. Needs a new message, and the transfer of blobs and snapshots from a replica that does not lead |
| The passive voter stores its term on two active voters before it asks for votes, commits nothing, and hands over | Seems safe, since a restart then learns that term. Needs a third election phase, and a leader that never serves |

The last two change the election or the replication of every group, and no time was left to test them as those rules require.

**Tests.** `RaftPassiveLongestLogTest.ThreeIntactVotersElectALeader` and `test_passive_longest_log.py::test_three_intact_voters_serve_beside_two_failed_ones`, both expected failures.
The other cases of `RaftPassiveLongestLogTest` show that both workarounds keep the writes.
