# Pacing the rebalance

## Problem

The rebalance must not raise the foreground p99 by more than half, and must always finish. No shard knows what the others do.

## First attempt: concurrency, with the p99 as feedback

Each shard estimated the p99 of its mutations while it had no rebalance work, halved its concurrent steps when more than 1% of
a 50 ms window exceeded 1.25 times that, and added one otherwise. At one step it paused up to 16 ms between steps.

It failed in two ways. The steady p99 on a shared disk is set by stalls, so the threshold was tens of milliseconds and almost
never reached. And the start was already too fast: one handoff at a time on each of 12 shards is about a third of the
foreground's messages, because a handoff has an intent on every holder.

## Second attempt: a rate, with the mean as feedback

Steps per second, from a floor of 16; a handoff costs 3 steps. The signal is the geometric mean of the latency, which rises
with queueing and is not dominated by a stall. The rate grows by 10% per window while that mean is within 1.2 times its usual
level, and falls by 20% otherwise. Without foreground requests it quadruples.

12 servers growing to 16 on one machine, open loop at 30,000 operations per second, 30,000 files, three alternating runs:

| Throttle | p99 before, ms | p99 during, ms | Worst second during, ms | Files per second |
|---|---|---|---|---|
| Concurrency | 101, 55, 121 | 152, 129, 385 | 279, 195, 446 | 1,671, 2,340, 2,322 |
| Rate | 43, 124, 168 | 38, 57, 85 | 68, 99, 223 | 292, 400, 377 |

The second row also has the paced background writes of [hot-path.md](hot-path.md). The rate stayed near its floor: a third of
the windows exceed the threshold without any rebalance work. It now falls only when a moving average of four windows does too.

Growth raises the latency by itself on one machine, since 16 servers batch less than 12 and share the same cores. So the usual
level drifts toward the current one while the rate is at its floor.

A source cannot see that a destination is overloaded by many sources. Transfers of blobs are therefore also paced where they
arrive ([scale.md](scale.md)).

## Third attempt: batches under a duty cycle

The second design met the latency target at 10,000 operations per second and missed it at 44,000, at 180-260 files per
second. A throttle only trades one for the other, so the work itself had to become cheaper.

### Batches

A directory of the pipeline mix has 24 names on 12 holders, and 4 of its files move. Counted from the protocol:

| For 16 directories and their 64 files | Before | Now |
|---|---|---|
| Handoffs: prepares, and as many resolves | about 230 | 15 |
| Handoffs: decisions | 16 | 1 |
| Moves: prepares, resolves and decisions, each | 64 | 4 to 8 |
| Moves: lookups and staging requests | 128, spread out | 128, sent 16 at a time, so they share packets and syncs |
| Repairs of local entries | 64 requests to itself | None |

An idle growth with 40,000 files of 4 KiB on tmpfs, one run each on a busy machine, cost the servers 26.0 s of CPU before and
11.9 s after, and took 5.3 and 2.2 s. That is the gain of all batches together; they were not measured one by one.

- **One intent per shard** (`Action::Group`). The transaction layer is unchanged.
- **A batch does not wait for a directory's entry locks.** A holder leaves out the buckets that are locked, and that directory
  continues alone with wait-die. Otherwise one busy directory would keep 15 others locked.
- **Staging is still per file.** Putting a small file's rows into its intent would save a log write per batch, but would log the
  content twice. Deferred log entries were rejected without a measurement: a new shard has few foreground syncs to share, so locks would
  be held for 40 ms.
- **A file with many rows, or with recent changes, commits alone**, because its last changes are copied under the lock.

### One throttle

The rate at the source and the window at the destination are now three instances of one class. A duty cycle needs no absolute
minimum rate and no special case for overload: a slow batch is followed by a long pause. The baseline is the 90th percentile of a ring
of 1,024 samples. The former estimator rose by 4.5% per slow sample, so one stall could multiply it.

Any client request now counts as activity, also one at a source. Before, 500 ms without a small mutation meant an idle shard,
which three mutations per second often gave. An idle shard gets the maximum window at once, without a ramp.

| Threshold for handoffs and moves; one run each | Load | Mutation p99 before → during, ms | Files per second |
|---|---|---|---|
| 1.25 times the baseline plus 0.5 ms | 17,000/s | 5.8 → 10.4 | 1,833 |
| The same | 50,000/s | 13.4 → 24.1 | 586 |

The p99 rose by more than the 90th percentile, so the threshold is now 1.2 times the baseline without an allowance.

| Blobs, at 17,000 operations per second; one run each | MB/s in the middle | Mutation p99 before → during, ms |
|---|---|---|
| 1.25 times the baseline plus 0.5 ms, on a disturbed host | 71 | 17 → 236 |
| The same with a minimum window of 0.6, where it stayed | 182 | 5.3 → 26 |
| 1.25 times the baseline and at least 15 ms, on the development machine | 176 | 2.8 → 21 |

With 16 servers on one disk, any bulk write multiplies the latency of a sync, so no setting gives both 180 MB/s and 1.5 times
the p99. The absolute threshold, now 20 ms, chooses the rate there, and `hlfs rebalance limit` chooses the latency. A larger minimum
window would do the same here, but would overload the small machines of [scale.md](scale.md), whose own latency is about as high as that threshold or higher.

### What went wrong

- **A busy file starved.** While its request waited for admission, a write replaced its blobs, the fetch failed, and the move started
  again. The old throttle hid that, because it took a load of large writes for none. The destination now skips such a block, and the
  next round copies it. The scenario first failed with too many states in the checker, and the first guess was a weakness of the
  test; a reader that was added to prune the states changed nothing, and was removed again.
- **The limit of 4 handoff transactions was lost** with the first version, because a stalled batch leaves the window after a second.
- **The first second of a growth has the highest p99**, also with the rebalance paused (47 ms against 10-13 ms at 50,000 operations per
  second). The guess was that a new log waits for its first segments. A trace showed no such wait, and 8 MiB of spare segments gained nothing.
  Requests on the old servers are slow for about 0.2 s while the four processes start on the same disk and cores.
- **The benchmark's steady period had no orphan deletion**, which begins 10 s after the first unlink and so fell into the rebalance.
  The warm-up now lasts 11 s. That raises the steady p99, so earlier ratios are not comparable.

### A million links

Repair sent one request per name and waited for a log write after every 64. It now sends a page of 512 names as one request per
holder, under the throttle. The old home also scanned the file's rows from the start for every 256 that it deleted, across all its own
tombstones; it now keeps a cursor. That is the likely cause of the former p99, but the two changes were measured only together.
The drain takes 19.5 s instead of 457, with a p99 of 1.6 → 5.9 ms instead of 56 → 451. The old figures are from a busy machine.

### The disk's limit for a move

An idle migration of 1-4 MiB files reached 432 MB/s, against 156-287 before; the causes of that gain were not separated. With
3,072 files, all 64 transfers were in progress throughout and took 0.7 s each, the servers used 3 cores, and the disk read one byte and
discarded three for every three that it wrote. A script that does only this I/O reaches 554 MB/s where plain writes reach 881, so 70% of the
write limit is beyond this disk. Delaying the deletions would only move their cost past the end of a short benchmark. [blob-moves.md](blob-moves.md) has the
later analysis, and the pacing that replaced this one.

### Open

At 50,000 operations per second the p99 target is still missed, at 500-600 files per second. A first run there had the windows at
0.03 and 0.06, near their minimum. Not tried: lower minimum windows, which the rate target of 320 would permit; batches of 8, which
stall the protocol thread for less; and new servers that are already running when they join.
[rebalance-latency.md](rebalance-latency.md) has the later profile, which found other causes.

### Three runs instead of one

The single runs above had met the p99 target at 17,000 operations per second, and reached 432 and 193 MB/s with large files. Three
runs of each case ([performance.md](../docs/performance.md), [performance-data.md](../docs/performance-data.md)) were worse: the
p99 target held in six of nine, and large files moved at 168-333 MB/s idle and 111-188 under load. The code of the rebalance was the
same. The later runs had no `taskset` and, with small files, half the archive, so the first second is a larger share of
"during". Neither difference has been measured by itself.

## Moves that stopped

Each was reproduced in the simulator before it was changed.

- **An unreachable birth shard.** Its prepare failed the whole batch, and the failure was charged to the destination, so none
  of 40 unaffected files moved. Retrying each file alone would lock all 16 for a second timeout. A move now first needs a ping
  of its birth shard that is at most 2 s old, without a lock and outside the window. A shard that fails within those 2 s still costs one batch.
- **A low bandwidth limit.** Up to 64 moves passed the limit's gate with 0 bytes each, timed out together on their first request,
  and left their bytes as a debt: a pause of 61 s at one file per second. The timeout protects staged rows, which a first request does
  not have, so it now has none. A file with several requests can still exceed a limit of under 16 MiB per 10 s, and the debt follows.
- **A slow destination.** It compared its latency only with its sources', and stayed at the minimum window. After 50 adjustments at
  that minimum, its own latency now counts if it is higher. `simulated_growth --servers 24 --added-servers 8 --clients 8
  --workers 400 --rate 2000 --preload 6000 --preload-bytes 20000 --slow-servers 3` took 65 s and then 21, against 4 s without slow servers. The
  p99 stayed at 38 ms, and the p99.9 rose from 50 to 156. This fits the tail at 160 servers, but was not repeated there.
