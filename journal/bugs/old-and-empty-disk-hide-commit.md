# An empty and an old disk hide writes that an excluded voter has

Status: fixed in part

**Found by** a tester model.

**Symptom.** Server 3 of five is excluded, and an image of server 2 is taken. Servers 1 and 4 fail, 3 returns, and 0, 2 and 3 commit 40 files. After a power loss, 0 is empty, 2 is the image,
and 3 starts last. The files are lost. Two damaged disks exceed the [assumptions](../../docs/guarantees.md#assumptions), but the rule before passive voters waited for server 3.

**Cause.** Nobody awaits an excluded voter, and `has_two_lost_logs` cannot count the old disk.

**Fix.** With exactly one excluded voter, a replica that sees an empty voter also awaits the excluded one, unless an answer mentions a leader. The two other voters cannot have elected one by themselves.

A second tester model still lost all 40 files when the empty voter heard the excluded one first, was confirmed, and stopped reporting that it is empty. Release 0.3.0 lost none.
Counting every voter without a log entry as empty fixed that on real processes, and was undone: in campaign seeds 393 and 833, the leader's restart beside a dead server and a rebuild then blocked shards, which is within the promises.

| Other option | Result |
|---|---|
| End an exclusion only by three voters that are not excluded | The same three servers commit the files while the exclusion lasts |
| Await the excluded voter beside every rebuild | Restores [the blocked restart](restart-beside-rebuild-blocks.md) |
| Do the same beside two excluded voters | The third one could never replace its disk, since its group has no leader meanwhile |

**Cost.** If one server is down and another loses its disk in a power loss of all, the shard waits for the first or for `hlfs cluster recover`, as it did before passive voters.

**Not covered.** An old disk beside an empty one remains outside the assumptions. It can still lose writes beside two excluded voters, as in 0.3.0, or if it returns while the emptied one is catching up.
It also does if one of the two other voters is a paused leader, which answers as one although it was deposed: that tester lost 12 and 15 of 40 files, and none with 0.3.0.
Counting only a leader whose lease is valid was not tried. A voter that then returns with contradicting committed entries logs an error and quarantines its rows.

**Test.** `RaftFiveVoterTest.EmptyAndOldDiskAwaitTheExcludedVoter`.
