# Bugs that the simulation campaign found

A seed reproduces its run only on the commit where it failed: any change of the protocol changes the schedule. So each bug
also has a directed test, and `tests/simulation/campaign/regression_seeds.txt` keeps the seeds for their configurations.

## In the product

| Seeds | Effect | Cause |
|---|---|---|
| 4, 29, 40, 269, 669 | A shard never served again | A voter's removal committed and the voter deleted its replica. All members then restarted, lost their commit index, and waited for the removed voter's answer to their probe |
| 32, 110, 866 | A join never ended | A server that was to be a follower of the new shard was lost before the shard was created |
| 4607, 7835, 10940 | A shard never served again, even after `cluster recover` | A restarted replica refused every candidate behind the longest reported log, and the server that had reported it, with an uncommitted tail, was lost |
| 9746 | Data lost with one corrupt blob | A learner had no configuration yet, so it asked only the leader and the new members for a blob. The leader's copy was corrupt. The learner went on without the blob, and the voters with good copies were removed |
| 10592 | An acknowledged write lost with one corrupt blob | An upload reached a majority; one of these replicas was removed; the leader's copy became corrupt; the followers skipped the blob and the entry committed |
| 41291 | A client stalled for minutes | Its map named only former members, so it probed no server that could lead, and waited for its request to the lost leader to time out. Every quick refusal had added 10 s to that timeout |
| 5678 and six more in 100,000 | A server stopped on a failed check | A leader that declined to lead handed its term to a follower that had caught up, which ends the term at once. The same tick then proposed a membership change |

Every one needs a membership change or a lost server together with a second fault. 120,000 seeds, spread over several
commits, found no wrong answer in the namespace, transaction or rebalance code. The last 40,000 of them all passed.

### A write of an earlier lock

Seed 70665 of a later campaign set the locked counter back from 12 to 9. A client's write of 9 timed out while its blob waited
for a majority. The client unlocked, others counted on, and it locked again. The write then committed, because the home checked only
that its client held a lock. Several earlier campaigns of 100,000 seeds had missed this.

Each lock now stores when its client went from no lock to one, by that client's clock, and an older request is refused. That needs no
new field in the requests, since each carries the time of its first attempt. A token in each write would also cover a lock request
that is itself abandoned and arrives after the later lock's release, just before the write; it was not built.

## In the tests

| Seeds | Cause |
|---|---|
| 339 | Writes that nothing read back had too many orders for the checker |
| 584 | The final check began before the restarted servers listened |
| 3465, 17667 | The simulated operator asked whether shards serve, too early and without the map group, instead of reading the status |
| 10054 | The cluster rightly refused a removal that would have left two usable servers |
| 20767, 22071, 24166 | A hole punch succeeded, and the `close` after it reported the error of another worker's write to the same file |
| 53516, 54491, 59597, 72242 | A full replica lacked a blob and another copy was corrupt. fsck ran before either was repaired; the blob must now regain its majority by the deadline |
| 12939 | fsck ran with a map whose members then changed |

## Review of the changed tests

A reviewer (a model) who wrote none of these changes read each diff. The last two rows were not listed above. The
history of `tests/integration/test_faults_*.py` and of the scenarios shows no relaxed check.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| 339: read every write back | Yes: the checker gave up, and found no violation | Yes: it removes no operation, and checks more content |
| 584: wait until the cluster serves | Yes | Yes: the wait has a deadline, and the same checks follow |
| 3465, 17667: recover when the status says so | Yes: the documented procedure reads the status | Yes: every shard must still serve, and the history must be linearizable |
| 10054: a refused removal | Yes | No: it accepted any `kInvalidArgument`. It now requires that refusal's message, and that a server was marked as failed |
| 20767 and others: serialized hole punches | Yes: the error belonged to the write | No: a punch no longer raced the same client's writes. It does again, and its outcome is the result of `punch_hole` |
| 53516 and others: `blob_without_majority` | Yes: one lagging and one corrupt copy are within the fault model | No: any corrupt file, even a log, excused every blob of every shard until the deadline. Now an fsck without `verify_content` runs first and may find no violation: a corrupt copy counts as present there, a missing one does not |
| 12939: fsck with a changing map | Yes | Yes: the check repeats, and must pass under a stable map |
| Replica simulation: a move ends by the leader's map version | It models the map service, which uses that version | Yes |
| Replica simulation: files in `blobs/incoming` were not counted | No | No. With the count restored, seed 203 failed: after a failed rename or removal, a put left its temporary file until the next restart. A put now removes it, and the scrub repeats a failed removal (`TemporaryFilesOfFailedPutsAreRemoved`) |

At commit afa24b3, seeds 53516, 54491, 59597 and 72242 fail with the original check and pass with the new one. The stricter
campaign passed seeds 1 to 12,000 before the fix of the temporary files, and 20,001 to 30,000 after it. In the latter run
17 of 146 counters stayed at zero, all of which have a directed test.

## Directed tests of the product bugs

Each test failed with that part of its fix disabled. The last one was missing, and is new.

| Seed | Disabled | Test |
|---|---|---|
| 4 | The entry that confirms a removal | `RemovedVoterIsNotAwaitedAfterRestartOfAll` |
| 32 | The forced recovery during a bootstrap | `JoinCompletesWithoutAServerThatIsLostDuringIt` |
| 4607 | A leader requires only committed entries; separately, the override after a recovery | `LeaderThatDiesAfterAnsweringBlocksOnlyForCommittedEntries` |
| 9746 | `may_repair` | `NewMemberGetsBlobThatIsCorruptOnLeader` |
| 10592 | The removal guard | `VoterIsNotRemovedWhileRegisteredUploadNeedsIt` |
| 41291 | The map refresh | `ClientWithOutdatedMapFindsLeaderThatReplacedSilentOne` |
| 41291 | Only a timeout extends the timeout of a copy | `RefusalsDoNotExtendTheTimeoutOfACopy` |

## Deliberate bugs

The first run of the 23 mutations caught all of them: 12 by a scenario, and 11 by the campaign, at these seeds.

| Mutation | A seed that failed |
|---|---|
| skip-log-fsync | 4 |
| commit-without-majority | 13 |
| read-ignores-intent | 14 |
| drop-commit-record-early | 18 |
| vote-before-recovery | 100 |
| read-without-leader-lease | 108 |
| append-without-blobs | 228 |
| ignore-reported-logs | 300 |
| keep-outdated-grant | 429 |
| ignore-inherited-leases | 609 |
| repair-ignores-generation | 1529 |

So the 1,000 seeds of CI would miss the last one, and real bugs were rarer still: one in 10,000 to 40,000 seeds for the
lost blobs and the stalled client. Run the full campaign after a change of the protocol.

After the repairs were batched, `repair-ignores-generation` survived the scenarios and 5,000 seeds; the other 36 mutations were
caught. It had only ever been caught by chance, so `RepairThatArrivesAfterTheNextMoveChangesNoEntry` now delivers the outdated repair directly.

### With five voters

62 of the 122 mutations ran again, among them all of replication, handoffs, moves and transactions that rely on the scenarios or the campaign. The others, mostly of clients or with a unit test, did not run.
Each ran against 24 seeds and the scenarios first. Six survived that, and one no longer compiled.

| Mutation | Result |
|---|---|
| `ignore-reported-logs`, `restart-ignores-learners`, `promote-excluded-learner` | They now name `raft_test`, whose directed tests detect them. The longer campaign was not tried |
| `accept-later-attested-term` | A reader asks the first follower, which also becomes the successor and then attests nothing. `FollowerOfTheSuccessorDoesNotConfirmTheOldName` detects it with 12 of 12 seeds |
| `drop-commit-record-early` | Detected at seed 624. `DecisionOutlastsThePartitionOfOneOfTwoParticipants` now detects it with 12 of 12 seeds |
| `keep-outdated-grant` | Detected at seed 371 |
| `report-uncommitted-entry-change` | It left a variable unused, and is detected since its repair |

Three mutations first seemed to be detected by a test that [depended on its seed](bugs/simulation-tests-depend-on-seeds.md). Other scenarios detect all three.

## Cost

A profile of 100 seeds is flat: no function has more than 4%, and the allocator has about 15% in total. Nothing was
optimized, since 0.14 CPU seconds per seed fits 100,000 seeds in 8 minutes on 32 cores.

## Assertions that a deposed leader violates

An assertion may relate only the rows of one shard. "A new name is not in the name set yet" also relies on the holder's answer, and
aborted 3 of about 75,000 seeds (49429, 67614, 74480). In the two that were replayed, the shard had a second leader, and the deposed
one had not noticed it. Its log entry never commits, and both seeds pass without the assertion, which was removed. So was "a batch
depends only on earlier entries": after its term has ended, a service's destructors get the same index for each proposal.
