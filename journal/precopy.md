# Copying the data before the names

## Problem

At 120 → 160 a new server received 28 MB/s, under half the rate of `5249ced`, and no move finished. Every setting of the
[link scheduler](rebalance-pacing.md#separate-machines) that raised the rate also raised the mutations' p99 by half. The guess was that the scheduler
mistakes the machines' jitter for a queue.

All runs here use the [workflow benchmark](workflow-benchmark.md) on virtual machines with 2 cores, at 167 calls per second and machine. Two clusters
differ more than most settings do. So a temporary build switched between the settings every 6 s on one cluster, and recorded the duration of every request.

## The delay is real

9 → 12 with one shard per server, where the new servers own names while they fill. Latencies are p50 / p99 in ms.

| Window of every server | Received, MB/s | Create request to an old server | To a new server | Mutations |
|---|---|---|---|---|
| No move | | 4.9 / 13 | | 10.8 / 32 |
| Delay-based | 52 | 4.5 / 12 | 8.9 / 33 | 11.3 / 45 |
| 1 MiB | 78 | 4.5 / 12 | 13 / 36 | 11.8 / 56 |
| 8 MiB | 117 | 4.5 / 11 | 39 / 110 | 12.0 / 240 |

So the guess was wrong. At 117 MB/s, `perf` found a new server's machine 6% idle. The tunnel and its kernel workers took 35%, the server's event loops 43%
(the kernel 18, AES 10, copies 6), and its disk threads 12%. No scheduler makes that machine answer quickly. But **the old servers are unaffected**, because each
sends a ninth of what a new one receives.

## Design

[docs/internals/architecture.md](../docs/internals/architecture.md#rebalancing) describes the result.

| Question | Choice | Alternative, and why not |
|---|---|---|
| What waits | The map withholds the table | Each shard delays its handoffs: new directories would use the table at once, and the first shard to finish would send clients to servers that still fill |
| Where copies wait | A cache, keyed by the source's blob id | Staged rows that last for days: the source would have to track the changes of every file, across its leaders |
| What a source scans | Its files in key order, with a durable cursor | Its entries: one random read for each |
| A failure, removal or new weight | Publish the planned table, and derive the next from it | Plan again: the buckets shift, and the useless copies could fill the new disks |
| A second join | Replaces the planned table | Two epochs: only the last batch would get a precopy |

Only the chosen designs were built. The costs: the old servers free no space and shed no load until the end, and after an early end the rest moves at
the former rate.

### Windows

A source's segments wait in the destination's queue, so its own window falls to the minimum. With eight shards per server, fixed windows of 128, 512 and
2,048 KiB gave 95, 114 and 125 MB/s, and a source used 31, 28 and 26% of a core. With one shard they gave 106, 111 and 103 MB/s. A source now keeps 512 KiB, which is a
queue of at most 8 ms at 500 Mbit/s. Subtracting a delay that the destination reports was not built: the bursts among the new servers would hide a source's own queue.

The first version let a destination's window grow while 2 of 16 segments were within 20 ms. The window reached 16 MiB and the slowest segments took 500 ms. It
now limits the median.

## Results

`--preload-mb 2600`, one run each on its own machines. Received rates are the mean (lowest) between 5% and 95% of the bytes.

| Servers, shards each | Code | Received, MB/s | Move, s | Mutation p50 / p99, steady → growth, ms | Worst 30 s / steady | Last 5% | Worst ETA error |
|---|---|---|---|---|---|---|---|
| 36 → 48, 1 | [Before](main-job-figures.md#earlier-runs), with `--preload-mb 1000` | 22 | 152 | 14.7 / 51 → 16.1 / 58 | 1.26 | 12% | -35% |
| 12 → 16, 1 | Precopy, sources at 128 KiB | 80 (77) | 94 | 14.8 / 49 → 17.7 / 65 | | 22% | -49% |
| 12 → 16, 1 | With the windows above | 108 (102) | 73 | 11.8 / 37 → 12.7 / 50 | 1.53 | 20% | -47% |
| 12 → 16, 8 | The same | 105 (103) | 78 | 12.0 / 34 → 13.1 / 45 | 1.43 | 26% | -41% |
| 36 → 48, 8 | With the new ETA, and tracing | 100 (89) | 86 | 16.3 / 67 → 17.9 / 87 | 1.49 | 29% | -17% |
| 36 → 48, 8 | `031d046`, with faster mounts, and starts spread over 2.8 s | 80 (74) | 101 | 10.5 / 55 → 11.9 / 58 | 1.22 | 24% | -40% |

- **The rate is 30-42% of the link's 244 MB/s, not 70%.** That figure is what a machine receives when it does nothing else. A new server also sends two thirds as
  much, encrypts both, and writes to disk. Its machine is 63-70% busy with another 10-19% stolen. If sources sent all three copies, it would send nothing, but their cost
  would triple; that was not built.
- **The tail** is the handoffs and moves, which take 12-19 s for about 450 files per old server and transfer almost nothing. The precopy also slows down when
  few sources are left: in the last row, its last sixth took 25 of 83 s. A priority for the sources that lag was not built.
- **The ETA** omitted the fixed part of that time, and then jumped to 200 s when the table was published. It now assumes 10 s and 200 steps per second and server,
  until a server has moved 100 files. The 10 s were fitted to the third and fourth row. It does not foresee that slowdown.
- **The start.** The worst second after the join had a p99 of 178 ms in the fifth row, and 91 ms in the last. Other changes lie between them.
- With eight shards, each had the throttles of a whole server, and the p99 of 3 s reached 158 ms after the publication. With an eighth each it was 72 ms (9 → 12, then 12 → 16).

## Segments

A rebuild has no idle destination. After the loss of one of 10 servers, in one run with a steady p99 of 50 ms:

| Window | Segments | Received per machine, MB/s (steady: 7) | Server, % of a core (steady: 24) | Mutation p50 / p99, ms |
|---|---|---|---|---|
| Delay-based, mostly 128-260 KiB | 32 KiB | 16 | 42 | 33 / 164 |
| 128 KiB | 32 KiB | 16 | 40 | 29 / 112 |
| 128 KiB | 56 KiB | 15 | 38 | 23 / 89 |
| 128 KiB | 128 KiB | 14 | 34 | 22 / 96 |

The three messages of a segment cost more than its bytes, so the minimum is now 56 KiB.

## A million directories

12 → 16 with eight shards each, and a million directories of one small file, so there is no precopy.

The first run joined by mistake while the directories were still imported. That found a defect: the throttles froze their baseline at the import's latency.
After the import the moves alone held the calls' median at 70 ms instead of 13, with every window at its maximum. Shards whose median exceeds 6 ms now pause together
for 1.2 s in 15, and replace a baseline that has halved. Only a unit test shows that correction. The same trace had 2.3 requests per moved inode for redirected
lookups, so a handoff now caches its layout; that gain was not measured.

Neither later run was clean. In the second, the workers were still catching up with the calls that the import had delayed. The third had 180,000 directories, and joined 25 s after
their import, so its baseline may have been high.

| Run | Move, s | ETA / actual, s, at a fifth of the files | At a half | At three quarters |
|---|---|---|---|---|
| A million directories | 289 | 120 / 194 | 78 / 147 | 36 / 116 |
| 180,000 | 91 | 40 / 65 | 28 / 52 | 16 / 39 |

**The ETA is 38% too short at a fifth.** It divides all work by the sum of the rates, but each shard has its own throttle, and the slowest determines the end:
in the first row, the last 3% of the files took 71 s. In the third run, the p99 of the mutations' calls in a typical second rose from 28 ms to about 50 for the first 30 s. So **a long phase
of handoffs and moves exceeds 1.25 times the steady p99**. A shard sees 7 mutations per second, which is a weak signal. One throttle for each server would address both, and was not built.

## Faults

Eight shards per server unless stated. The window of a loss starts 10 s after it. No run had an error or a wrong answer.

| Fault | Servers | Mutation p99, steady → fault, ms | Worst 30 s / steady |
|---|---|---|---|
| Rolling restart | 9, one shard each | 50 → 60 | 1.25 |
| | 13 | 48 → 51 | 1.07 |
| | 33, `031d046` | 51 → 58 | 1.21 |
| Empty disk, segments of 32 KiB | 10 | 33 → 45 | 1.40 |
| Loss, segments of 32 KiB | 10, one shard each | 49 → 76 | 1.58 |
| | 10 | 48 → 85 | 1.89 |
| Loss; healthy after 23 s | 36 | 47 → 76 | 1.63 |
| Loss with twice the data; healthy after 42 s | 33, `031d046` | 43 → 58 | 1.38 |

## Beside GlusterFS

12 → 16 with `--preload-mb 600 --rate 8 --workers 4`: 96 calls per second. Seeds 1 to 3, each on its own machines, so the systems did not alternate. GlusterFS 10.3 had three bricks per server and its
default rebalance throttle; its moves were cut off after 151 s. A growth of hlfs has only 600-700 mutations.

| | GlusterFS | hlfs |
|---|---|---|
| Mutation p99, steady, ms | 178, 99, 100 | 26, 30, 26 |
| In the growth | 6,619, miss, 3,146 | 28, 26, 31 |
| The same, system calls alone | 1,065, 606, 639 | 27, 25, 30 |
| Files per new server, MB/s | 0.99, 1.10, 0.94 | 20.9, 21.1, 20.5 |
| Errors and wrong answers | 5, 2, 3 | 0 |

With one brick per server, 12 → 15 at twice the load, its calls alone had a p99 of 369 ms, at 1.25 MB/s. Without its metadata cache it completed 169 of 488 calls per second.

## Loss of a destination

The space budget and the drain first ignored precopied blobs. The removal of three new servers copied their 30 unclaimable blobs 90 times to
the old servers, without a check of the space. A shard without buckets now deletes them before it counts as drained, and the budget counts them.
