# Pacing the rebalance

Parts 2 to 4 have the earlier designs, of which the throttles for handoffs and rows and the deferred removals remain.
[data-path.md](data-path.md#pacing) has the pacer of the clients' writes.

## Part 1: a scheduler for each link and disk

### Problem

A new server should receive 70% of its link's or disk's rate while the mutations' p99 stays within 1.25 times the steady one. Two
controllers spaced whole blobs by the clients' latency, so each blob still filled a link's queue. Nothing paced a rebuild, which
raised the p99 of reads 30 times. The ETA was up to 95% too low.

### Design

[docs/internals/overload.md](../docs/internals/overload.md#background-work) describes the result.

| Option | Result |
|---|---|
| `SO_MAX_PACING_RATE` | Not built. A rate must be divided among connections that come and go, and does not yield to a client's burst. A window does both by itself |
| A window for each connection | Not built. The minimum windows of 40 sources would be a queue of 20 ms at 500 Mbit/s |
| One window at the receiver | Enough for a growth, but a rebuild still raised the p99 of reads 25 and 6.4 times. There, several receivers share one sender's link |
| One window at each end | Chosen. That p99 rose 2.0 times in one run, from 45 to 91 ms, and the rebuild took as long |
| Segments of a quarter of the window, steps of an eighth | In the unit test's model, a queue of 3.3 ms, and 76% of the link beside a distant peer. Eighths and sixteenths give under 2.5 ms and over 90% |

On one machine with 500 Mbit/s links (`workflow_growth.py`, 9 → 12, tmpfs, 900 calls per second), one run each:

| Code | Load average | Share of the link | Mutation p99, ms |
|---|---|---|---|
| Before | About 18 | 73% | 59 → 85 |
| The receiver's window | 25 | 89% | 43 → 60 |
| The same | 128 | 68% | 67 → 129 |
| Both windows, with most later changes | 90 | 60% | 61 → 229 |

Other work saturated the machine in the last two rows. The final code was not measured on limited links.

### Separate machines

The workflow benchmark without directory renames, 9 → 12 machines with 2 cores, 1,500 calls per second, 20 s of steady state. The
disks allow 205 MB/s. Each figure is one run on its own machines. The second group has other changes that lowered the steady p99.

| A segment is fast within 1 ms of its base delay, plus | MB/s per new server | p99 / steady p99 | Last 5% of the bytes | Worst ETA error |
|---|---|---|---|---|
| The former controllers | 83 | 1.52 | 9% | -68% |
| A quarter of the base delay | 45 | 1.15 | 7% | -72% |
| That and 3 ms | 85 | 1.54 | 12% | -74% |
| Three times the jitter, up to one base delay. From here on with the disk's classes | 66 | 1.17, from a noisy 133 ms | 11% | -71% |
| The same, up to three base delays | 96 | 1.66 | 24% | -48% |
| That and 19 ms | 64 | 5.4 | 13% | -73% |
| **With more sources, shorter pauses and the new ETA** | | | | |
| Jitter, up to one base delay (`f58bf62`) | 62, 77, 80 | 1.67, 1.58, 1.66 | 8%, 8%, 9% | -22%, -24%, +30% |
| A quarter of the base delay (chosen) | 45, 53 | 0.95, 1.34 | 10%, 6% | -27%, +10% |
| The same without the shorter pauses | 45, 28 | 0.98, 1.24 | 9%, cut off | -24% |

At 36 → 48, the second row's setting had 38 MB/s and 1.22.

**No setting meets both targets there.** The wrong guess was that jitter is noise, which the window should ignore. The p99 of a bare
echo follows the rate: 9-13 ms at 28-53 MB/s and 17-20 ms at 62-80 MB/s, against 6-12 ms without a move. These machines' network
runs in user space on the same two cores, which is the likely cause; no profile confirms it. The default keeps the latency, so
there a growth takes up to twice as long as before.

Copying the data before the names would take the new servers out of the clients' path while they fill. [precopy.md](precopy.md) has
that design, and the profile. Leading a new shard elsewhere cannot do that, because its three replicas are all on new servers.

The gain of the disk's classes was not isolated.

### The tail

- **Sources.** A table now transfers buckets in four rounds, so at 120 → 160 a new shard has at least 12 sources instead of 3 or 4. The
  table has under 800 runs. A source's batches are divided among more destinations. Neither gain nor cost was isolated.
- **Pauses.** The run with 96 MB/s moved almost nothing in its first 6 and last 6 s. A duty cycle of 2% charged a batch for its
  round trips, and paused for up to 2 s. It now discounts them by the mutations' median latency. The first version used the
  baseline, which a few slow mutations raise; a unit test caught that. At 45 MB/s the discount shows no gain.

### The ETA

It divided the files that were already misplaced by the rate of half a second. A shard now estimates its undiscovered files from
its lost buckets, counts the misplaced bytes, and averages its rates over a minute. The worst errors above are between 20% and 80%
of the bytes. At 20% they were -6% to +10% in five runs, and +30% in one.

With 8,000 directories of one file in the simulator, the rebalance lasted 0.6 s and the ETA was 0.55 to 5 times the truth. When
the shards became idle in mid-run it was up to 9 times. A million directories were not measured.

## Part 2: throttles

### Problem

The rebalance must not raise the foreground p99 by more than half, and must always finish. No shard knows what the others do.

### First attempt: concurrency, with the p99 as feedback

Each shard estimated the p99 of its mutations while it had no rebalance work, halved its concurrent steps when more than 1% of
a 50 ms window exceeded 1.25 times that, and added one otherwise. At one step it paused up to 16 ms between steps.

It failed in two ways. The steady p99 on a shared disk is set by stalls, so the threshold was tens of milliseconds and almost
never reached. And the start was already too fast: one handoff at a time on each of 12 shards is about a third of the
foreground's messages, because a handoff has an intent on every holder.

### Second attempt: a rate, with the mean as feedback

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

### Third attempt: batches under a duty cycle

The second design met the latency target at 10,000 operations per second and missed it at 44,000, at 180-260 files per
second. A throttle only trades one for the other, so the work itself had to become cheaper.

#### Batches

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

#### One throttle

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

#### What went wrong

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

#### A million links

Repair sent one request per name and waited for a log write after every 64. It now sends a page of 512 names as one request per
holder, under the throttle. The old home also scanned the file's rows from the start for every 256 that it deleted, across all its own
tombstones; it now keeps a cursor. That is the likely cause of the former p99, but the two changes were measured only together.
The drain takes 19.5 s instead of 457, with a p99 of 1.6 → 5.9 ms instead of 56 → 451. The old figures are from a busy machine.

#### The disk's limit for a move

An idle migration of 1-4 MiB files reached 432 MB/s, against 156-287 before; the causes of that gain were not separated. With
3,072 files, all 64 transfers were in progress throughout and took 0.7 s each, the servers used 3 cores, and the disk read one byte and
discarded three for every three that it wrote. A script that does only this I/O reaches 554 MB/s where plain writes reach 881, so 70% of the
write limit is beyond this disk. Delaying the deletions would only move their cost past the end of a short benchmark. [Part 4](#part-4-moving-large-files) has the
later analysis, and the pacing that replaced this one.

#### Open

At 50,000 operations per second the p99 target is still missed, at 500-600 files per second. A first run there had the windows at
0.03 and 0.06, near their minimum. Not tried: lower minimum windows, which the rate target of 320 would permit; batches of 8, which
stall the protocol thread for less; and new servers that are already running when they join.
[Part 3](#part-3-the-slow-operations-of-a-growth) has the later profile, which found other causes.

#### Three runs instead of one

The single runs above had met the p99 target at 17,000 operations per second, and reached 432 and 193 MB/s with large files. Three
runs of each case ([figures-small-files.md](figures-small-files.md), [figures-large-files.md](figures-large-files.md)) were worse: the
p99 target held in six of nine, and large files moved at 168-333 MB/s idle and 111-188 under load. The code of the rebalance was the
same. The later runs had no `taskset` and, with small files, half the archive, so the first second is a larger share of
"during". Neither difference has been measured by itself.

### Moves that stopped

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

## Part 3: the slow operations of a growth

### Problem

The p99 during a growth from 12 to 16 servers missed its limit, 1.5 times the steady p99 plus 1 ms, in 5 of 12 runs, and the
misses had no profile. [Part 2](#part-2-throttles) has the throttle.

### Method

Commit `f0e73a3` records every operation, log write, rebalance batch, map change, flush and event counter, and every loop
iteration or yield of over 2 ms, with its time. Its `benchmarks/trace-growth` prints a time series. `perf` added block requests and
call stacks for the same intervals. Each figure is one run with that tracing, on a virtual machine with 32 processors and one disk.

### Causes that were removed

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| The descriptor table doubles when new connections arrive. In a process with threads, the kernel then waits for an RCU grace period | One iteration of 20-29 ms in each new server and in some old ones, and 11-27 ms in most threads of the load at once. The worst 50 ms had a p99 of 74 and 31 ms | `hlfs` enlarges the table before it starts a thread (`117c464`) | No iteration above 10 ms in the first second |
| All servers replace their map file at the same instant, twice per growth | 12-16 discards in the device's queue. The log writes of all servers took 11-18 ms, and the p99 of those 50 ms was 18-28 ms | A map that changes no local group is stored at a random time within 1 s (`ec60a52`) | No log write above 5 ms at either map |
| All shards start their first handoff batch at the same instant | 192 directories within 50 ms, with a p50 of 5.6 ms instead of 1.4 | A random delay of up to 400 ms | 16-71 directories per 50 ms. Measured only together with the previous row |
| A protocol thread runs on the processor that takes the disk's 45,000 interrupts per second. The scheduler does not see that load, and a thread that never sleeps stays | At 65,000 operations per second, 31 of 39 iterations above 8 ms were in series on one server at a time, with the block softirq in their stacks. One series raised the p99 of its second to 39 ms | `hlfs` removes that processor from its affinity (`cff2432`), also as `hlfs bench` | No series; 13 iterations above 8 ms in as long a profile, none above 11 |
| One slow second or a burst sets the throttle's baseline | The move window grew to 0.32, eight times its minimum, while the p99 of a second rose from 20 to 81 ms | The baseline is the median over eight blocks of samples | Not shown; see the last section |

A program that uses the library has its own descriptor table, and can have the first stall.

The change of affinity was deleted later. It acted only on machines with more than 16 processors and a disk with one queue, so it
gained nothing on the main job's machines with 2 cores. It also overrode the operator's own affinity, in every command.

### Wrong guesses

- **The start of four processes on the same disk and cores.** Their 12 RocksDB instances open within 50 ms, and the p99 of those
  50 ms is 6-13 ms. The stalls came 100 ms later, with the connections.
- **A new leader's 100 ms wait for read leases** fitted a stall of 75 ms, but the first term does not wait.
- **New logs wait for segments.** They did, but only while `open()` waited for the descriptor table.
- **Polling by four more servers takes the processors.** With the mode alternating every 0.5 s in one run on a busy host, the
  steady p99 was 22 ms with polling, 39 with at most 100 µs of it, and 44 without. In a synthetic test, 12 polling threads slowed 14
  computing ones by 3.3%, and by 2.5% with `pause` instructions between the polls.
- **The rebalance's own CPU time.** No function of it has more than 0.2% of an old server's protocol thread, and scans rise from 3.5% to
  4.6%. So smaller batches and lower minimum windows were not built: the latter would cost the rate, which is 340-400 files
  per second at the minimum and 65,000 operations per second.
- **Connecting early** was not built either. Without the descriptor stall, the 50 ms after the new table have a p99 of 7 ms.

### What remains

- **The host.** The disk is emulated by the host, so stolen time also lengthens every flush. In one run at 23,000 operations per
  second, 12 servers had 1.4 stolen processors, 0.13 ms per flush and a p99 of 5 ms; 16 had up to 3.6, 0.25 ms and 14 ms. Sixteen servers keep 21
  processors busy instead of 17, and a busy host steals more from them: the p99 was then the same after the rebalance as during it
  (11.8 and 12.5 ms, 6.8 before). `summarize_results.py` therefore prints the stolen processors beside its verdict.
- **One flush queue.** It is busy 85-95% of the time in every period. At 65,000 operations per second the four new logs write
  30-70 MB/s of zeros for their first 6 s, beside 200 MB/s of log and 200 MB/s of RocksDB. A flush then takes 0.14-0.18 ms instead of
  0.10-0.13. That time is also the busiest of the handoffs, and the two were not separated.
- **Saturated protocol threads.** At 65,000 operations per second the 12 old ones are about 80% busy before the join and in the first
  seconds after it, so bursts of 1.5 times that load build a backlog of 100-350 ms with or without a rebalance.
- **Mounts.** Four mounts and 16 servers have more polling threads than the machine has free processors for. Servers lost 250-370 ms per
  second in long yields during a growth, and 15-180 before it. The threads of the external generator also run in lockstep, so all of them
  unlink at once: at 23,000 operations per second its steady p99 was already 101 ms, and 305 during the growth, with 2.7 processors stolen.

### Like with like

A steady period of 5 s has one burst, and the host's speed changes from second to second, so 10 s are the better control. The
experiment now fails if the bulk delete ends before the rebalance. Its windows are otherwise unchanged.

### Runs after the changes

One run each on two other machines of the same kind, with `--seconds 5 --preload 20000`, and 384 or 1,024 workers. The first group is at
`f0e73a3`, with the tracing and without the new baseline; the second is at `c00adfa`. No completed run had an error.

| Load | Stolen processors | p99 before → during → after, ms | Share of the limit: all, mutations | Files per second |
|---|---|---|---|---|
| 23,000/s | 0.0 | 5.2 → 5.4 → 4.9 | 62%, 65% | 1,251 |
| 23,000/s, bursts of 2 times | 3.9 | 9.6 → 17.7 → 6.2 | **115%, 125%** | 507 |
| 65,000/s | 1.1 | 23 → 31 → 10 | 91%, 93% | 677 |
| 65,000/s, bulk delete | 0.1 | 108 → 49 → 14 | 30%, 32% | 1,397 |
| 65,000/s, bursts of 1.5 times | 1.4 | 299 → 170 → 99 | 38%, 40% | 618 |
| 23,000/s, mounts, 256 threads | 2.7 | 101 → 305 | **201%, 243%** | 347 |
| Second group | | | | |
| 23,000/s, bulk delete | 2.3 | 8.1 → 12.3 → 8.8 | 94%, 90% | 626 |
| 23,000/s, bursts of 2 times | 3.6 | 13 → 41 → 24 | **205%, 207%** | 488 |
| 65,000/s | About 2.8 | No result within the timeout of 58 s | | |
| 65,000/s, bulk delete | About 1 | No result: the 70,000 files were deleted before the rebalance ended | | |
| 65,000/s, bursts of 1.5 times | 2.1 | 369 → 516 → 56 | 93%, 90% | 351 |
| 20,000/s, mounts, 128 threads | 1.8 | 58 → 300 → 124 | **341%, 1,186%** | 358 |

So the target does not hold in every run. Where the steady p99 is above 100 ms, the machine was overloaded before the join and the
verdict means little. The new baseline has a unit test, but no run shows its gain, and none with bursts had a quiet host.

The mounts also missed with 0.1 stolen processors (61 → 232 ms, 128 threads), so the host does not explain them. Sixteen servers
without a rebalance already exceed their limit (124 ms against 88). The rest has no profile. Next: a generator whose threads start
at random points of their cycle, and a trace of lease recalls and of the mounts' loops.

### Mounts: not the disk

With 64 threads and without the mounts' network thread ([mount-throughput.md](mount-throughput.md)), the miss is smaller but remains.
The guess was the flush queue, which 16 logs share. One steady run of 5 s each, at 22,000 operations per second, did not support it:

| Servers | p99 on the disk, ms | Device busy | Idle processors | p99 on tmpfs, ms |
|---|---|---|---|---|
| 12 | 12.4 | 55% | 10 | 4.5 |
| 16 | 11.6 | 59% | 9 | 5.8 |

Growths at `52180bc` on tmpfs, at 25,000 operations per second, disproved it. The p99 before, during and after was 4.6, 10.2 and 6.4 ms,
and 7.5, 20.5 and 9.5 ms; a third run with 2.1 stolen processors had 11.6, 296 and 24 ms. So the rebalance itself delays mounts more than
the library. Half the load does not remove that: at 11,000 per second on the disk, the overall p99 was 88% of its limit and the worst
kind of mutation 199%. Not yet traced: a handoff or move of a directory recalls leases, and a mount's recall waits for the kernel's entry timeouts.

## Part 4: moving large files

An idle migration of 1-4 MiB files reached 17-41% of the disk's limit for three copies, and 111-188 MB/s under load. The cause
was unknown. All runs grow 12 servers to 16 on one virtual disk, and move 1.3 GB. The **quiet** machine ran nothing else. The
**development** machine has a slower disk, and its host took up to five cores at times. Commit `f176631` has the switches and the
script of the comparisons. Its runs start from hard links to one archive, so their removals discard nothing unless stated.

### The disk

It serves one request at a time. Files of 2.5 MiB with `O_DIRECT`, in MB/s:

| Work | Development | Quiet |
|---|---|---|
| Write new files from huge pages; 1, 4 and 32 threads | 1,512, 1,535, 1,583 | 2,600-3,800 (32 threads) |
| Overwrite them | 2,200-2,600 | 3,600-5,600 |
| Read into huge pages | 1,700-1,850 | 5,700-6,400 |
| Read through the page cache | 1,154 | |
| Read into small pages | 785 | |
| Delete (discard) a young file | 4,100-5,500 | 4,400-10,500, once 750 |
| Delete a file after 60 GB of other writes | 1,300-1,600 | |

A durable write of 4 or 16 KiB costs the development disk 50 µs.

**The quiet disk has two speeds.** Each figure is one GB of a run of 24:

```text
2666 2710 2715 2724 2646 2645 2622 2711 3141 3406 3370 3775 1806 529 558 529 540 543 474 1947 1095 989 4534 3765
```

After 13 GB it falls to a fifth, and it recovers in some seconds. A sync after 786 MB of unsynced writes takes 0.6 ms on the
development disk, so that host only caches the data. The inference is that a host throttles the writer once its cache is full of dirty
pages; the host itself cannot be observed. The development disk held 1,170-1,610 MB/s for 31 GB.

**That was the main cause.** The archive is 15 GB, and the migration began 4 s after it. With one binary, a migration right after
the preload ran at 139 MB/s, with the device 97% busy and writing 430 MB/s. Later runs of the same archive reached 406 MB/s with cached reads, and 412 with immediate removals. The limit
had been measured later, in the fast state. The benchmark was wrong, and `--settle` now waits after the preload.

It had a second error: `rebalance status` takes 0.5 s, so the end was seen up to 0.6 s late, in a run of 3-4 s. The last
1.5 s are now polled every 30 ms. Neither correction is a gain of the product.

### The device's time in an idle migration

Before the changes, on the development machine, the device was 100% busy from 0.2 s until the end. It read 1,263 MB in 2,515
requests, wrote 3,854 MB in 14,072, discarded 3,787 MB in 1,516, and flushed 939 times. The file system has no journal.

After them, a regression of the time between completions on the requests in them (`perf record -e block:block_rq_complete`, 307
intervals, no steal) gives:

| Work | Amount | Cost | Seconds | Share |
|---|---|---|---|---|
| Large writes | 3,921 MB | 773 µs per MB | 3.03 | 62% |
| Large reads | 1,310 MB | 759 µs per MB | 0.99 | 20% |
| Small requests: 2.8 inode and directory blocks per copy, and the logs | 6,403 | 51 µs | 0.33 | 7% |
| Flushes | 425 | 24 µs | 0.01 | 0% |
| The start of four servers, their elections and the handoffs; the end | | | 0.5 | 10% |

That run reached 270 MB/s, and 315 in the middle, against a limit of 393 just afterwards: 69% and 80%. The large writes alone
are 431 MB/s for three copies, of which these are 63% and 73%. The device is the limit. One that reads as fast as it writes allows
75% at most, because sources and destinations share it. Other runs reached 53% and 85% of a limit that was measured beside them,
which itself varied from 393 to 497.

### Changes

| Change | Gain by itself |
|---|---|
| Sources read with `O_DIRECT` into the scheduler's huge pages | Idle: 275 → 305 MB/s in one pair of runs, and 270 → 261 in another, when the archive was half an hour old. It stays because it keeps the clients' page cache, and divides reads that were up to 8 MiB of read-ahead |
| The pacer's target without mutations is 32 ms instead of 8 | Writes of 1-4 MiB: 459 → 494, 382 → 435 and 370 → 408 MB/s, with 7-9 instead of 10-11 requests per copy. On the quiet machine 895 → 802, in one pair whose second run had the fuller host cache. Idle migration: 263 → 263 |
| Removals wait for an idle disk | No discards during the migration instead of three for each byte moved. See below |
| Moves have a rate of their own under load | See below |

With 12 servers, one large chunk each exceeded the old target. So the pacer chose its smallest chunks although no mutation
waited. The new target falls with the square of the mutations' weight, so it is still 1 ms when they are frequent.

#### Removals

A discard costs a third of a write, and for old blocks as much as a write. `BlobRemover` queues a released file until its server has had no
blob transfer for 5 s, and then removes one at a time through the pacer. With 1 s, sources that finished early discarded two thirds
of the old copies while the destinations still wrote. This defers work and saves none: `migration.seconds_with_removals` has the
time until the space is back. A migration that lasts longer than 10 minutes, or frees more than a replica's 1/16 of the free space, pays for
its discards as it goes. There, each source has a disk of its own, and is not the bottleneck.

Crash safety is unchanged. A file is queued under the same condition under which it was removed: the log durably records that no
entry can add the blob again. Ids are never reused, so a later removal is as safe as an earlier one. Removal was never durable, and the
listing after a restart finds the files of a lost queue. No write path has changed its order of writes and syncs.

#### Under load

At 23,000 operations per second the logs issue 13,000 requests per second, two thirds of what the development disk can serve. They alone
exceed the pacer's target of 1 ms, so it delayed each chunk of a move by up to 8 ms. The throttle also took 3 s to grow to
one transfer. The rate therefore depended on the host: 31-50 MB/s in the first 3.5 s on a busy one, and 235 on the quiet one.

A move's chunks now have no delay, the throttle starts at two transfers, and `TransferRateLimiter` spaces them at 64 MB/s per
destination. That rate rises only while the mutations keep their latency, and the throttle still yields above 20 ms.

| One run each | MB/s | p99 before → during, ms |
|---|---|---|
| Quiet: the old pacing | 235 | 5.5 → 11.3 |
| Quiet: the new pacing, chunks of 512 KiB | 234 | 7.5 → 17.2 |
| Quiet: 256 KiB, and log writes from a huge page | 250 | 5.6 → 14.7 |
| Development, first 3.5 s, 5-6 cores stolen: the old pacing | 50, 31 | 9.7 → 51, 14 → 35 |
| The same, 3.5 cores stolen: 512 KiB | 173 | 8.1 → 221, with too few workers |
| The same: 256 KiB | 144 | 9.0 → 122, with too few workers |
| The same, no steal: 512 KiB | 183 | 5.5 → 46; by second 70, 32, 22, 21 |

So the new pacing gains nothing on a disk with time to spare. On a saturated one it holds the rate, and the clients pay for that:
180 MB/s take 55% of the development disk, and the logs must make larger batches in the rest. `hlfs rebalance limit` chooses the latency
instead. After these runs, chunks became 256 KiB while the queue is below 1.5 ms, and the rate starts at half for 0.7 s.

### Result

`dc87f4c` on the quiet machine, from 18 s after the preload, in this order. 1.42 GB move, and the limit afterwards was 798 MB/s.

| Run | Whole, MB/s | Middle, MB/s | Device busy | p99 before → during, ms | Stolen cores |
|---|---|---|---|---|---|
| Idle | 598 (75%) | 628 | 2.08 of 2.37 s | | 0.1 |
| 23,000 operations/s | 202 | 272 | Throughout | 6.5 → 14.6 | 2.2 |
| The same | 167 | 198 | Throughout | 7.2 → 58 | 7.2 |
| Idle, without hard links | 460 (58%) | 491 | 2.57 of 3.08 s | | 0.1 |

Both idle runs gave the device the same work, and no blob was discarded during the last. It followed 15 GB of other writes, and the
device took a quarter longer. The 0.3-0.5 s without disk work are mostly the start of the new servers.

On the development machine, one run each with real removals, and the corrected benchmark:

| Version | Whole, MB/s | Middle, MB/s | Limit for the same bytes | Migration, s | Until the space is back, s | Stolen cores |
|---|---|---|---|---|---|---|
| `38ddd52`, before | 221 | 241 | 455 | 6.3 | 6.9 | 1.3 |
| Removals after 1 s | 230 | 281 | 430 | 5.5 | 6.7 | 0.5 |
| Removals after 5 s | 262 | 306 | 403 | 5.3 | 10.7 | 0.1 |

### Not adopted

- **Log writes from a huge page**: 3-20 µs less for a write of 16-64 KiB and nothing for 4 KiB, for 2 MiB in each server.
- **Recycled blob files** were not built. An overwrite is 40% cheaper than a new file and saves a discard, but a new server has no file to
  recycle, and writing one in advance costs the same device more than it saves.
- **Segment files** would save at most the inode and directory writes, 0.2 s of 4.9. They were equal to files for these sizes in
  [blob-store.md](blob-store.md).
- **Grouped flushes**: the kernel already merges them to 0.3-0.6 per copy, which cost 0.2% of the time.

### Writes and one stream

Files of 1-4 MiB reached 802-895 MB/s on the quiet machine, between limits of 1,937 on the fresh disk and 868 afterwards. On the development
machine they reached 494 of 482-504, and 408-435 of 497. A stream of 2 GB reached 706 of 868, and one of 1.3 GB 447 of 504, with the device
96-98% busy. Three copies of 10 GiB are 32 GB, more than twice what the quiet disk takes at its high speed. No writer can hold the
limit of a 3 s run that long; the limit for the same bytes is the one to compare with.

### Three runs of the finished code

[figures-large-files.md](figures-large-files.md) has them. The idle migration reached 50-67% of the limit instead of the 58-75%
above: the rates were the same, and the limit was measured at 842-924 MB/s instead of 798. Before the corrections of the benchmark and
these changes, the published runs had 168-333 MB/s idle and 111-188 under load, with a p99 of 16-20 ms.

### An earlier migration under load

With 3,200 directories and 15,000 operations per second, no file moved in the first 18 s of 35. The throttle was near its
minimum rate, and directory handoffs took its turns. The mean was 30 MB/s and the last 3 s reached 140 MB/s. A migration
rate therefore depends on the directories per archived byte. That throttle has been replaced, and handoffs are now batched:
see [part 2](#third-attempt-batches-under-a-duty-cycle).
