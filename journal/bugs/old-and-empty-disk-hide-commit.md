# An empty and an old disk hide writes that an excluded voter has

Status: fixed

**Found by** two tester models.

**Symptom.** Server 3 of five is excluded, and an image of server 2 is taken. Servers 1 and 4 fail, 3 returns, and 0, 2 and 3 commit 40 files. After a power loss, 0 is empty, 2 is the image,
and 3 starts last. The files are lost. Two damaged disks exceed the [assumptions](../../docs/guarantees.md#assumptions), but release 0.3.0 waited for server 3, and lost none.

**Cause.** A restart awaited no excluded voter. That is safe only if the other answers cover every commit, and an answer did not say whether its sender had lost entries.

**Fix.** A confirmed replica reports a *commit bound*: the end of its log, or the position that it still has to reach after a loss. An unconfirmed one reports none. The rules use no clock.

| Rule | Without it |
|---|---|
| A restart awaits the excluded voters if an active voter is empty and a second one is unconfirmed | The symptom, also beside a deposed leader or two excluded voters |
| It also does if a bound exceeds every reported log | The empty voter hears the excluded one first, and the old disk is then confirmed by its answer |
| A replica that was confirmed without an excluded voter lowers a reported position only to the sender's bound | The second disk is damaged before the first has caught up, and its next answer withdraws the entry |
| A bound outlasts its sender's restart, and an empty replica repeats its probe when a peer starts | A rebuild that began before the exclusion blocks the restart of another voter |

**Attempts that failed.**

| Option | Result |
|---|---|
| Await the only excluded voter beside an empty one, unless an answer mentions a leader | All 40 files were lost if the empty voter heard the excluded one first, and 12 to 17 if a paused leader answered after its deposition |
| Count every voter without a log entry as empty | Fixed the first of these. In campaign seeds 393 and 833, the leader's restart beside a dead server and a rebuild blocked shards |
| Count only a leader with a valid lease | Not built: a pause that stops the clocks keeps the lease valid |
| End an exclusion only by three voters that are not excluded | The same three servers commit the files while the exclusion lasts |
| Await the excluded voter beside every rebuild | Restores [the blocked restart](restart-beside-rebuild-blocks.md) |

**Cost.** Beside an excluded voter, a shard waits for it or for `hlfs cluster recover` if one voter starts with an empty disk, and another restarts before it has answered that one.
Release 0.3.0 waited there too, except beside two down voters. A rebuild alone, and a restart after its start, wait for nobody.

**Limits.** Two old disks, of which one may be a rebuild that was interrupted after its first entries, can still lose writes, as in 0.3.0.
If the only remaining copy is on a voter that is still passive, the shard [waits](passive-voter-with-longest-log-blocks.md) until `hlfs cluster recover` names an active one.

**Tests.** `RaftHiddenCommitTest`; `test_old_and_empty_disk.py`, which lost 40 and 17 of 40 files without the fix.
