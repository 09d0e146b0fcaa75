# Servers whose clocks stop

## Problem

A paused virtual machine resumes with its clocks where they stopped. Its leaders then see valid leases, although their
successors have served for seconds. At `5249ced` this had three effects:

1. A read, a listing or an unlogged error came from before an acknowledged rename.
2. A coordinator committed with a prepare that arrived after its successor had aborted the transaction. The rename was
   acknowledged and lost, or the file had no name.
3. A client repeated a mutation whose record had expired, so that it took effect twice. The audit below found this one.

## Mutations: a fence, or no parallel commit

| Option | Round trips of a link across shards | link p50 / rmdir p50 / mutation p99, ms | Stored state |
|---|---|---|---|
| Remove parallel commit | 4 | 8.7 / 10.5 / 10.8 | The recovery must stay, for the staged records of existing disks |
| **Fence at the participant** | 3 | 6.4 / 8.4 / 8.6 | One row per coordinator shard |

The figures are from the simulator, with the setup under Measurements. A system call adds its lookups to these round trips,
so the fence stays. A participant that finds no intent for a recovery's query logs the transaction's *term*, and refuses
every prepare of that coordinator up to that term. The query proves that the term has ended, so no live transaction is
refused. A fence per transaction would need garbage collection; this row is only overwritten. It costs a prepare one cached
row read, and a recovery one log write.

A missing intent can no longer appear later, so all current leaders decide a staged record alike, and the coordinator checks no
lease. The staged record's format is unchanged.

## Reads: who proves that the leader is current

| Option | Further round trips | Further messages | Result |
|---|---|---|---|
| The leader sends a round of heartbeats | 1 | 4 | Built first. It doubles the latency of `stat`. Kept for all replies other than reads |
| **The client asks one follower for its term, in parallel** | 0 | 2 | Chosen |
| The follower relays the request or the reply | 0.5 | 1 | Not built: a path has several serial reads, and a relayed reply would carry file content twice |
| The client compares its clock with the leader's | 0 | 0 | Not built. It needs a sample from the same lease period, but one of 3,000 workers reaches a given shard of 120 every 18 s at 20,000 operations per second. It fails if both share a machine, and for consecutive pauses of the two |

### Safety argument

A read is sent at time t. Leader L answers it in term T. Follower F, asked after t, names term T, and L and F are a majority
of L's latest configuration.

| Claim | Reason | Deliberate bug |
|---|---|---|
| No later leader was elected before t | Terms never decrease, so neither L nor F had voted in a later term. A later leader has L's latest configuration or the one before, and their majorities intersect | `accept-later-attested-term` |
| That holds after F has lost its disk | F attests only after its recovery, in which it adopts the highest term of all voters | `vote-before-recovery` |
| The reply shows a state that existed during the read | L's rows contain all that was committed at t, and the reply waits until what it read is committed or determined. A listing confirms its pages in a second phase, which is sent after they were read | `trust-leader-lease` |
| A round of heartbeats proves the same | Its number is first sent after the request has arrived. It may also follow the reply, if the term is equal | `reuse-confirmation-round`, `skip-error-confirmation`, `skip-unattested-confirmation` |
| A new leader waits for every lease | The client counts it from t. L's clock may have lost time since its last contact with F, so F counts the attestation as a contact. Every election includes L or F | `attest-without-contact` |
| Redirects and retryable refusals need no proof | They state only that this copy had no effect. The answer to a repeated copy is logged | |

Rounds have numbers instead of send times, because two readings of a clock can be equal across a pause. A follower stops
attesting 300 ms after the last append. Otherwise the requests to a dead leader would count as contacts until the election,
and `rmdir` would wait about a second longer after a failover.

### Answers of other shards after the proof

The third claim was false at first. The lease was checked after a request's execution, but an attestation, or an entry that commits
meanwhile, covers only its start. A leader that is paused while the request waits still hears from the servers that have no replica
of its shard, and their answers reflect its successor's work. A review found four wrong answers. Each has a `DeposedLeaderScenario`
that failed before its fix; 11,000 seeds of the campaign had found none.

| The other shard's answer | Wrong result | Fix | Cost |
|---|---|---|---|
| A coordinator reports an abort, because the successor has resolved the commit | `ENOENT` for an acknowledged link | The participant confirms its term before it aborts | A round trip for an intent that is already 200 ms overdue |
| A participant reports a missing intent, for the same reason | The link count from before an acknowledged link | The recovery keeps its locks until its abort commits. That wait had been removed as obsolete | A commit per aborted recovery |
| A home grants buckets whose entries it has handed off to the successor | `ENOENT` for a name that always existed | A lookup that finds no entry waits until the latest acquired range is committed | A commit for the first such lookup per directory and holder |
| A holder reports a target that was created after the successor had removed the source | `EEXIST` instead of `ENOENT` | An unlogged error always needs its own proof | A round trip for a failed mutation across shards |

A round of heartbeats for every read that has waited would not suffice: a read that is delayed in the network arrives after the wrong
abort, and waits for nothing.

The general rule concerns the leader's state, not the request. Readers wait for the commit of an ordinary write, which a deposed leader
never reaches. Another shard's answer can therefore reach an attested reply only through a determined write, a released lock, or the
reply itself. **It may do so only if the successor's work cannot have caused that answer.** These are all such paths:

| Path | Why it is safe |
|---|---|
| A participant resolves a commit | The commit needs the durable intent, whose locks the successor also holds until it resolves |
| A participant resolves an abort | A coordinator sends only a final one. A presumed one follows a round of heartbeats |
| A coordinator commits in parallel | The fence makes every later leader commit too, in the same order |
| A coordinator aborts without a log entry | A prepare is sent once, so after a refusal or a result no later leader finds its intent |
| A holder copies a grant | The successor can have caused it. The copy reveals only missing names, which wait for its commit |
| A lookup forwards the home's "not found" | The home's own attested answer, without any local row |
| A repair updates an entry's home | Only a hint |

Listings confirm in a second request, with a later attestation. A holder's time mark waits for the commit of its entry. Leases, handles,
lock tests and content reads use no other shard's answer. Staging and moves reveal nothing before an entry commits.

`RandomDepositionScenario` tests the rule without knowing the paths. Under a random load, it cuts a leader off at a protocol step, lets a
client read every name and the recent files, pauses both, and later lets the leader hear only from the servers without a replica.

| Code | Failing seeds |
|---|---|
| `abort-intent-without-confirmation` | 12 of 200 |
| `recovery-abort-unlocks-early` | 4 of 200 |
| `trust-uncommitted-range` | 38 of 200 |
| Without a deliberate bug | 0 of 600, and 0 of 1,500 once a third of the seeds had narrow directories |

## Audit of the other clocks

A stopped clock makes a timeout on its own machine late. That is harmful only where a machine concludes from the *absence*
of a timeout that something still holds.

| Use | Under a stopped clock |
|---|---|
| Client records | The client concluded that its record could not have expired. Fixed ([exactly-once.md](exactly-once.md)) |
| The map leader's permission to bootstrap a shard | Rested on the lease, and can force a recovery. It now follows a round of heartbeats |
| The map leader's refusals and changes without effect | Rested on the lease. Now confirmed likewise |
| Replies to resolves, queries, grants and repairs | Rested on the lease. They take the same path as replies to clients |
| Expiry of staged rows, orphans and file locks | Late. Each removal is a log entry, and a move checks its staged rows when it prepares |
| Recall and expiry of directory leases | Late. A voter's stopped clock understates the age of its last contact, which lengthens the wait |
| Upload watermark, blob removal | Committed entries decide what is removed; timers decide only when |
| A follower's refusal to vote under a lease, also after a restart | Now matters only for availability |
| A sole voter | It is its own majority, so it confirms itself. An old disk of that kind is a matter of the restart rule |

## Measurements

A temporary switch selected each variant in one binary. "Lease" is the unsafe original.

`simulated_growth --servers 40 --added-servers 8 --clients 8 --workers 512 --rate 5000 --preload 2000`, with a one-way delay
of 0.9 to 1.1 ms. Messages and the p99 are from before the growth, and the medians from the whole run. 60% of the operations
are reads.

| | Lease | Heartbeat round | Attestation |
|---|---|---|---|
| stat p50, ms | 2.02 | 4.00 | 2.08 |
| Listing p50, ms | 6.2 | 12.2 | 6.3 |
| Mutation p99, ms | 8.4 | 10.4 | 8.6 |
| Messages per operation | 6.99 | 10.96 | 9.25 |

At this rate, few requests share a round or an attestation.

Real processes: six servers on tmpfs, and `hlfs bench --workers 256 --threads 4 --seconds 4`, alternated three times.

| | Lease | Heartbeat round | Attestation |
|---|---|---|---|
| Thousands of operations per second | 25.0, 16.3, 16.1 | 19.1, 16.8, 18.1 | 15.1, 22.9, 19.4 |
| Server CPU time per operation, µs | 284, 349, 367 | 344, 400, 369 | 392, 310, 332 |
| Heartbeat rounds per 100 operations | 0, 0, 0 | 34, 34, 32 | 3.0, 3.0, 2.6 |

Other work kept the load average of the 32 cores at 31 to 63, so the first two rows show only noise, and the cost in peak
throughput is unknown. The last row shows that few attestations are late even then. No switch restores the lease, because
it would save 3% of a read's latency.

## What the campaign finds

A third of the seeds with faults stop a server's clocks. Most of these pauses also cut its links one by one, and restore
them after the pause, so that it completes old requests before it learns of a successor. Of seeds 1 to 3,000, 16 fail if
leaders trust their leases for replies, and one fails with the lease instead of the fence. The fence therefore depends on
its directed tests. None of the seeds 1 to 11,000 failed with both fixes.

Half of these pauses now aim at the fence's window. They first cut a leader off from the servers without a replica of its shard,
pause most clients with it, and last for at least an election.

| Start of the pause | Seeds of 1 to 3,000 that fail with the lease instead of the fence |
|---|---|
| Not aimed | 1 |
| 20 to 300 ms after the partition | 2 |
| **When the shard reports an undecided transaction** | 7 |

## What went wrong

- With heartbeat rounds, three tests failed because they expected an answer from a leader that had lost its followers. Two
  now cut it off 100 ms before the read instead of 300, and the third requires that it gives no answer.
- Once every lookup asked a server, `RemovedDirectoryIsNotCached` passed with `abort-unlocks-early`. It now examines the lease itself.
- The first test to catch `skip-error-confirmation` was `FullDestinationBlocksOnlyItsMovesUntilSpaceReturns`, by an accident
  of timing: the status showed an interrupted request instead of the full disk. `CreateOfTheOldNameGetsNoUnloggedError`
  catches the bug itself.
