# Parallel commit

## Problem

A link, an unlink or a rename across shards took two serial log writes: the intent at the holder, then the decision at the
file's home. That is 32 of the 167 operations of the pipeline mix, and they set its p99. A closed loop of 64 threads is
bound by this latency.

## Options

The first three were rejected on paper.

| Option | Why not |
|---|---|
| The participant answers before its intent is durable, and the coordinator writes its rows at once | A lost intent needs an undo of rows on which later entries have built. It also needs a second reply |
| Intents in memory only, recovered from the coordinators' commit records | A new leader must ask every shard before it serves |
| The textbook form: an ordinary intent on the inode | `stat` of a reference file waits for every link in flight, and the links exclude each other |
| **The coordinator logs its part as a staged record, and applies it later** | Built |

## Protocol

1. The coordinator locks the names that the operation uses, and checks its own preconditions.
2. It sends the prepares, and at the same time logs a staged record: its own actions, the list of (shard, step) of the
   intents, and the request id.
3. When the record and all intents are durable, it applies its actions in a deferred entry, and
   sends the reply and the resolves at once.
4. A participant applies its intents and keeps a commit marker. A later prepare of the same coordinator tells it which
   decisions are durable, and erases those markers in its own entry. After 3 s without one, the participant asks.

The messages and the entries that force a sync are the same as before. There is one more deferred entry. Anything unexpected
(a redirect, a file to replace, a local action that has to wait) falls back to the serial commit, which is the
same code without step 2, so moves and handoffs use one mechanism with it.

## Safety argument

Call a transaction *complete* when its staged record and every listed intent are durable, and no listed intent has a result
for the coordinator to evaluate. A recovering leader commits exactly if it finds the transaction complete, and logs its
decision before revealing it.

| Claim | Reason | Deliberate bug |
|---|---|---|
| A revealed commit is never aborted | The coordinator saw completeness. A participant that tells a later leader of a missing intent logs a fence first, so that intent never exists | `ignore-term-fence` |
| Completeness lasts until the decision is durable | The marker replaces the intents in one entry, and stays until then | `skip-commit-marker` |
| A revealed abort is never committed | After a refusal, a redirect or a result, a listed intent can never count, because a prepare is sent at most once. After a timeout it might, so that abort is logged first | `reveal-unlogged-abort`, `recovery-ignores-result` |
| The coordinator's actions can always be applied | The locks are held from the check to the decision, and a new leader restores them. They exclude moves, the replacement of the file, and other changes of the same names. A link's shared lock on its source keeps the file from losing its last name | |
| Reads need not wait for a staged record in its own term | The linearization point is the decision in memory. Before it, the participants block reads and nobody has been told | |
| They must wait in a later term | The earlier leader may have answered. The inode stays locked until the recovered decision is committed | `recovery-permits-reads`. An early release after the proposal changes no answer, since [every read waits for an uncommitted decision](bugs/delayed-name-change-follows-stat.md) |
| Client caches stay coherent | A lock on a name recalls the file's read leases and prevents new ones. A lease that is granted after a commit shows the state that a recovery would produce. After an abort that a recovery could overturn, the locks stay until its entry is committed | `abort-unlocks-early`, `lease-during-rename-abort` |
| Exactly once | The recovery holds the request's slot and writes its client record | |
| A recovery repeats the revealed link counts and change times | Both depend on the order of a file's changes. Recovery uses log order, so only the oldest undecided transaction of a file reveals an unlogged decision. Every other change of the inode is an entry on which the reply depends | `reveal-out-of-order` |

The first claim originally rested on the leader's lease instead of a fence. That lost a file when the leader's clock
stopped ([stopped-clocks.md](stopped-clocks.md)).

A transaction that is ready before its predecessor waits until that one has taken twice its own time, and then commits
serially. So an unreachable holder costs the other links of a hot file one more log write, and never blocks them.

## Other serial waits

- Almost every entry changes the shard's counter row. A resolution that read it inherited a dependency on the latest
  unrelated entry, so the next `stat` of that name waited for a log write. Counter updates no longer add a dependency.
- A local link of a file with several names is staged too. As an ordinary entry, it would make every reader and every
  parallel commit of that file wait for it.
- `rmdir` commits in parallel as well.
- Unchanged: a rename that replaces a file takes 2 or 3 serial writes, because only its prepare finds that file. If the
  target is remote, it also wastes its staged record.

## What went wrong

- The first design let a file's transactions decide in any order. A recovery could then give two links the same link count,
  or move a change time backwards. This was found by reading the history checker's model.
- Seed 550: recovery released its locks when it had proposed its decision. `stat` may linearize before an uncommitted
  entry of which nobody has been told, but the previous leader had told.
- An abort after a timeout released its locks when it was proposed. A lookup then got a lease, the leader lost the entry, and
  its successor committed the staged record without a recall. For up to a second, that client still found the removed
  directory. The campaign had not hit this; it was found by reading the code (`UncommittedAbortScenario`).
- A request whose holder hint named a shard that does not exist was staged like any other. After a leader change, the
  recovery queried that shard forever and kept the file locked. Such a transaction now commits serially, so it fails.

## Measurements

The simulator has no noise and no CPU time. `simulated_growth --clients 8 --rate 5000`, with 128 workers on 12 servers (seed
2) and 256 on 120. Latencies are p50 / p99 in ms. Those of single operations cover the whole run, with its rebalance.

| | 12, serial | 12, parallel | 120, serial | 120, parallel |
|---|---|---|---|---|
| link | 3.07 / 4.74 | 2.37 / 3.97 | 2.85 / 5.06 | 2.14 / 4.35 |
| rename | 1.65 / 3.90 | 1.52 / 3.07 | 1.42 / 3.68 | 1.42 / 2.94 |
| unlink | 1.70 / 3.52 | 1.54 / 3.49 | 1.60 / 3.14 | 1.49 / 2.46 |
| rmdir | 3.58 / 5.38 | 2.82 / 3.78 | 3.78 / 4.74 | 3.10 / 3.87 |
| Mutations before the rebalance | 1.60 / 4.10 | 1.52 / 3.30 | 1.49 / 4.35 | 1.44 / 3.65 |
| Messages per operation | 6.56 | 6.56 | 7.69 | 7.81 |
| Log writes per operation | 1.81 | 1.80 | 2.30 | 2.34 |

Growth from 12 to 16 servers took 3 s with both in two seeds. In a third run, at twice the rate, it took 5 s instead of 3,
which was not investigated.

Real processes: 12 servers on one 32-vCPU virtual machine whose host was taking several cores away, so only adjacent runs
are comparable. Each pair is one run of the parent commit and then one of this change, of 3 or 4 s.

| Load | Serial → parallel, three pairs |
|---|---|
| 4 mounts, 64 threads: operations/s | 13,745 → 13,988; 16,324 → 17,367; 13,344 → 14,307 |
| the same: p99 in ms | 21.4 → 21.9; 19.3 → 17.9; 22.8 → 21.3 |
| the same: link p50 in ms | 7.2 → 6.1; 6.0 → 4.8; 7.6 → 5.7 |
| Library, 1,536 workers: operations/s | 86,900 → 92,400; 90,000 → 85,700; 82,800 → 68,400 |
| `links --count 20000`: link p50 in ms | 2.94 → 1.62; 2.11 → 1.84; 2.34 → 1.81 |
| the same: stat p50 in ms | 0.74 → 0.51; 0.56 → 0.58; 0.58 → 0.59 |

One earlier pair through mounts, before the log used AIO, gave 11,964 → 14,889 operations/s.

The gain through mounts is 2-7%, far below the first estimate of 20%. A link falls by about one log write, but creates and
reads are most of a run's time there, and they do not change. The library's peak is bound by CPU and cannot gain. Its
third pair lost 17% with 17% more CPU time per operation, which the other two (0% and 3%) do not show; the simulator's CPU
time for one load is also the same (11.1 and 11.5 s → 10.9 and 11.0 s). Parallel commit is kept for its lower p99 of
mutations at a fixed load.

On 120 separate machines, `4bdd963` and its parent alternated three times, with the setup of [grants.md](grants.md):

| 20,000 operations per second | Serial | Parallel |
|---|---|---|
| link p50 in ms | 14.7, 14.8, 14.3 | 11.9, 11.4, 11.0 |
| rename p50 in ms | 9.0, 8.8, 8.6 | 8.1, 7.9, 7.3 |
| rmdir p50 in ms | 20.5, 20.5, 20.0 | 16.9, 17.4, 16.1 |
| Mutations p50 / p99 in ms | 9.1 / 36, 8.8 / 40, 8.7 / 36 | 8.3 / 36, 8.1 / 40, 7.6 / 33 |
| Messages per operation | 6.19 | 6.33 |
| Peak of a closed loop, thousands per second | 209, 205, 210 | 206, 212, 210 |

There the medians gain. The p99, which the slowest machines set, and the peak do not change.

The changes under "Other serial waits" were not measured by themselves.
