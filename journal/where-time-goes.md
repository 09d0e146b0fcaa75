# Where the time goes

## Questions

These were written before the machines were started. One machine cannot answer them, because its servers share one disk and have no round trips.

1. At 120 → 160 servers and 20,000 calls per second, how far are the growth's duration and the mutations' latency from the limits of the same run? Are the machines busy, is it the tail, or do they wait?
2. Which calls and which servers limit the cluster when 60,000 calls per second are offered?
3. What do the changes to shared references, to the steps of a call and to the growth gain at that size?

## Method

The [workflow benchmark on separate machines](../docs/internals/benchmarks.md#separate-machines), with `--preload-mb 2600 --seed 11`: 80 GB in 52,000 files move.
[Its report](../docs/internals/benchmarks.md#where-the-time-goes) defines each figure and limit. The 160 virtual machines have 2 cores each, and a bare round trip takes 2 to 3 ms.
Each old machine has a server, a mount and 25 workers. A user-space tunnel carries their traffic on the same cores, so sending costs more than on a real network.
Their hosts have other tenants, and the processors differ by up to a factor of 2. Two runs of `f9544ce` on other such machines took 95 and 160 s, with a mutation p99 of 983 and 1,212 ms.
So only runs on the same machines rank two builds.

## Before the changes

One run, which passed its final checks.

| | `24c3b458` |
|---|---|
| **Duration of the growth, s** | 163 |
| Its limit, s (at MB/s) | 57 (106) |
| Share of the time after 95% of the bytes | 0.31 |
| Moved files per new server, MB/s | 12 |
| Precopy finished on half, 90%, all of the new servers, s | 97, 116, 120 |
| Table adopted by half, 90%, all of the old servers, s | 125, 125, 125 |
| Moves finished on half, 90%, all of the old servers, s | 146, 162, 162 |
| New machines until the precopy's 90%: computing, stolen, disk, idle, % | 48, 8.6, 0.7, 43 |
| Their bytes sent, received, MB/s | 35, 51 |
| Old machines then: computing, stolen, disk, idle, % | 68, 9.3, 1.1, 22 |
| Their bytes sent, received, MB/s | 13, 7.3 |
| New machines until the moves' 90%: computing, stolen, disk, idle, % | 52, 5.1, 0.9, 42 |
| The last new server of the precopy: stolen %, work / median | 34, 0.9 |
| The last old server of the moves: the same | 5.1, 1.1 |
| **Mutation p50 / p99 before the growth, ms** | 40 / 655 |
| Their limits | 11 / 52 |
| p99 on the median client machine | 487 |
| **Mutation p50 / p99 in the growth, ms** | 72 / 2,294 |
| Their limits | 13 / 69 |
| p99 on the median client machine | 1,581 |
| `create` alone in the growth, p50 / p99, ms | 38 / 240 |
| `link` alone in the growth, p50 / p99, ms | 109 / 786 |
| `unlink` alone in the growth, p50 / p99, ms | 55 / 582 |
| `rename` alone in the growth, p50 / p99, ms | 42 / 344 |
| `rename_between` alone in the growth, p50 / p99, ms | 53 / 958 |
| `stat_missing` alone in the growth, p50 / p99, ms | 17 / 135 |
| `close_large` alone in the growth, p50 / p99, ms | 63 / 430 |
| Old machines before the growth: computing, stolen, disk, idle, % | 65, 6.7, 1.1, 27 |
| Their server, mount: running, % of a core | 26, 21 |
| The same: waiting for a core | 40, 38 |
| Per call then: leaders' requests, all clients' requests, servers' messages, syncs | 3.3, 6.3, 12.9, 2.0 |
| Lock waits per second then | 9,221 |
| Errors, wrong answers, unissued calls | 0, 0, 0 |

| Leaders before the growth | Per second | Mean, ms | Share of all leaders' time, % | Of that on the busiest server, % |
|---|---|---|---|---|
| `resolve` | 2,041 | 37 | 28 | 2 |
| `get_attributes` | 29,937 | 1.5 | 17 | 61 |
| `remove` | 2,396 | 17 | 15 | 30 |
| `link` | 858 | 33 | 11 | 40 |
| `write` | 928 | 20 | 7 | 2 |
| `prepare` | 2,314 | 6.8 | 6 | 7 |
| `ping` | 5,019 | 2.3 | 4 | 9 |
| `rename` | 1,098 | 9.3 | 4 | 2 |
| `create` | 1,469 | 6.5 | 4 | 2 |
| `lookup` | 16,484 | 0.4 | 2 | 6 |

**The old machines are busy with messages.** A call causes 13 messages to servers, and half of the clients' requests are not counted by a leader. In a profile of one machine, hlfs had 35% of the time, 15 points of it in the kernel.
The tunnel and its kernel workers had 28%, the load 3% and the sampler 1%. No function of hlfs had over 1%. The threads of the server and of the mount wait for a core longer than they run, and each step of a call pays that wait.
Five such machines with the same load each were 47% busy, and their mutations took 12.5 / 43 ms.

**The most linked references are the first limit.** With 60,000 calls per second offered to the 120 servers, 25,500 completed, on machines that were 69% busy, 10% stolen and 20% idle. There were 43,900 lock waits per second.

| The system call alone, ms | `create` | `link` | `unlink` | `rename` | `rename_between` |
|---|---|---|---|---|---|
| p50 / p99 at 20,000 offered | 26 / 141 | 70 / 381 | 37 / 319 | 30 / 166 | 35 / 328 |
| At 60,000 | 38 / 176 | 143 / 6,750 | 63 / 5,898 | 45 / 193 | 63 / 1,737 |

**The growth waits for one slow destination.** The median new server received 68 to 88 MB/s from second 6 to 60, 27 MB/s at second 84, and 6 MB/s at second 102. The last one had a third of its time stolen, and no more work than the others.
From second 104 it had over 80% of the time of all waiting precopy requests, and from second 150 over 60% of that of the moves' `stage_rows`. A source's end correlated with its number of requests (0.47), and not with its stolen time (-0.26).
After the publication, `stage_rows` took 1.5 to 2 s on average while the median new server received 5 to 13 MB/s. In the precopy's first 48 s the servers also refused 15,000 to 20,000 requests per second with `NotLeader`, against 41 before it.
