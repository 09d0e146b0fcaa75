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

## After the changes

The changes are those of [shared-references](shared-references.md), [stable-directories](stable-directories.md), [rename-mutex](rename-mutex.md), [slow-servers](slow-servers.md#starved-servers) and [growth-tail](growth-tail.md),
which have each one's own gain. Six growths ran on one further set of machines, old and new in turn, with a steady window of 20 s. Every run is listed, and each passed its final checks.
"Old" is `24c3b458`. **The new runs are three commits:** `f0c36e30`, `a2b0a995` and `139645b0`. The first has the main changes, and the others add the corrections of their time.
A "miss" means that over 1% of the calls had not started 2 s after the end.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| **Duration of the growth, s** | 187 | 270 | 144 | 120 | 126 | 98 |
| Its limit, s (at MB/s) | 59 (104) | 60 (100) | 55 (112) | 52 (118) | 53 (117) | 53 (117) |
| Share of the time after 95% of the bytes | 0.33 | 0.33 | 0.34 | 0.32 | 0.29 | 0.27 |
| Moved files per new server, MB/s | 11 | 7.4 | 14 | 17 | 16 | 21 |
| Precopy finished on half, 90%, all of the new servers, s | 112, 133, 137 | 153, 194, 198 | 88, 99, 106 | 101, 101, 102 | 103, 104, 104 | 81, 81, 82 |
| Table adopted by half, 90%, all of the old servers, s | 139, 139, 139 | 202, 202, 202 | 115, 115, 115 | 101, 101, 102 | 104, 104, 104 | 81, 81, 81 |
| Moves finished on half, 90%, all of the old servers, s | 173, 184, 186 | 237, 258, 269 | 135, 141, 143 | 111, 114, 120 | 115, 117, 124 | 91, 94, 97 |
| New machines until the precopy's 90%: computing, stolen, disk, idle, % | 45, 7.6, 0.7, 47 | 36, 7.2, 0.8, 56 | 54, 8.0, 0.9, 37 | 52, 8.7, 1.0, 38 | 52, 9.7, 1.2, 37 | 61, 9.4, 1.1, 28 |
| Their bytes sent, received, MB/s | 31, 46 | 21, 31 | 41, 62 | 42, 63 | 42, 63 | 53, 79 |
| Old machines then: computing, stolen, disk, idle, % | 68, 10, 1.4, 20 | 68, 9.3, 1.2, 22 | 66, 7.7, 1.8, 24 | 67, 8.1, 1.4, 24 | 66, 7.4, 1.3, 25 | 67, 8.0, 1.8, 23 |
| Their bytes sent, received, MB/s | 13, 7.5 | 11, 7.5 | 14, 7.2 | 15, 7.5 | 14, 7.5 | 17, 8.2 |
| New machines until the moves' 90%: computing, stolen, disk, idle, % | 50, 5.8, 0.9, 43 | 48, 6.2, 1.0, 44 | 57, 4.5, 0.9, 38 | 50, 4.0, 1.0, 45 | 51, 4.2, 1.1, 43 | 51, 2.4, 1.0, 45 |
| The last new server of the precopy: stolen %, work / median | 2.3, 1.0 | 24, 1.0 | 17, 1.0 | 6.4, 0.2 | 19, 1.0 | 9.0, 1.0 |
| The last old server of the moves: the same | 13, 0.9 | 8.2, 1.6 | 17, 1.3 | 27, 1.1 | 22, 1.3 | 14, 1.6 |
| **Mutation p50 / p99 before the growth, ms** | 58 / 1,769 | 49 / 1,081 | 369 / 36,176 | 40 / 778 | 26 / 283 | 35 / 909 |
| Their limits | 11 / 51 | 11 / 51 | 9.4 / 41 | 11 / 49 | 8.8 / 42 | 9.5 / 44 |
| p99 on the median client machine | 1,409 | 909 | 23,069 | 655 | 219 | 705 |
| **Mutation p50 / p99 in the growth, ms** | 158 / 14,680 | 88 / 8,126 | 6,554 / miss | 102 / 12,976 | 56 / 4,653 | 68 / 2,064 |
| Their limits | 14 / 68 | 13 / 72 | 12 / 68 | 13 / 59 | 12 / 67 | 13 / 59 |
| p99 on the median client machine | 12,452 | 6,357 | miss | 9,306 | 3,162 | 1,843 |
| `create` alone in the growth, p50 / p99, ms | 41 / 233 | 36 / 238 | 30 / 199 | 35 / 195 | 29 / 190 | 36 / 213 |
| `link` alone in the growth, p50 / p99, ms | 139 / 3,604 | 102 / 2,359 | 112 / 7,209 | 103 / 3,375 | 80 / 1,688 | 103 / 1,065 |
| `unlink` alone in the growth, p50 / p99, ms | 63 / 2,458 | 52 / 1,589 | 50 / 6,029 | 52 / 2,425 | 43 / 1,147 | 51 / 713 |
| `rename` alone in the growth, p50 / p99, ms | 47 / 254 | 41 / 256 | 36 / 260 | 39 / 215 | 33 / 211 | 39 / 229 |
| `rename_between` alone in the growth, p50 / p99, ms | 61 / 770 | 51 / 1,008 | 44 / 496 | 44 / 266 | 36 / 270 | 46 / 324 |
| `stat_missing` alone in the growth, p50 / p99, ms | 18 / 124 | 16 / 119 | 13 / 120 | 15 / 104 | 13 / 102 | 16 / 112 |
| `close_large` alone in the growth, p50 / p99, ms | 71 / 492 | 63 / 475 | 57 / 406 | 60 / 422 | 52 / 373 | 62 / 422 |
| Old machines before the growth: computing, stolen, disk, idle, % | 66, 7.3, 1.4, 25 | 66, 6.9, 1.2, 26 | 63, 5.3, 2.1, 29 | 64, 6.7, 1.4, 28 | 63, 4.4, 1.1, 32 | 64, 5.8, 1.4, 29 |
| Their server, mount: running, % of a core | 27, 22 | 26, 22 | 26, 21 | 27, 21 | 27, 20 | 28, 20 |
| The same: waiting for a core | 46, 39 | 43, 39 | 36, 33 | 41, 35 | 35, 31 | 41, 33 |
| Per call then: leaders' requests, all clients' requests, servers' messages, syncs | 3.3, 6.3, 12.8, 1.8 | 3.3, 6.3, 12.8, 1.9 | 3.3, 6.5, 13.0, 2.0 | 2.0, 4.1, 10.6, 2.0 | 2.0, 4.1, 10.6, 2.2 | 2.0, 3.9, 10.6, 2.0 |
| Lock waits per second then | 17,659 | 14,806 | 22,242 | 64 | 61 | 74 |
| Errors, wrong answers, unissued calls | 0, 0, 0 | 0, 0, 0 | 0, 0, 143,518 | 0, 0, 2,018 | 0, 0, 317 | 0, 0, 0 |

The new code precopies new files until the table is published, so all new servers finish together, and that row no longer shows the precopy's tail. Their received rates do.

With 60,000 calls per second offered to 120 servers, in one run each on different machines:

| | Completed per second | Computing, stolen, idle, % | `create` alone, p50 / p99, ms | `link` | `rename_between` |
|---|---|---|---|---|---|
| `24c3b458` | 25,500 | 69, 10, 20 | 38 / 176 | 143 / 6,750 | 63 / 1,737 |
| `4b7d61cd` | 28,500 | 70, 13, 15 | 55 / 219 | 182 / 4,030 | 78 / 442 |

| Target | Old, median | New, median | |
|---|---|---|---|
| The growth within twice its limit | 3.2 times | 2.3 times | Missed; met in the last run, with 1.8 |
| Under 0.1 of its time after 95% of the bytes | 0.33 | 0.29 | Missed |
| Mutation p50 in the growth within twice its limit | 11 times | 5 times | Missed |
| Mutation p99 in the growth within twice its limit | 216 times | 70 times | Missed |
| 1.8 requests to leaders per call | 3.3 | 2.0 | Missed |
| Under overload, the p99 of a rename between directories within three times a create's | 10 times | 2.0 times | Met |
| The same for a link | 38 times | 18 times | Missed |

Every new run had a shorter growth than every old one, and a lower p99 than the old run before it. The latencies vary too much for a ratio: the old build's single run on the first machines, at 2,294 ms, beat two of the new runs.

## What stands in the way

**1. The most linked file sets the p99.** Its leader gets about 200 links, 200 unlinks and 500 to 700 `get_attributes` per second, and its machine is then 2 to 20% idle. The lock waits are gone, but there a link still takes
about four times as long as a create, and a `get_attributes` twice as long: in the second new run 64, 28 and 12 ms at one time, and 197, 104 and 56 ms at another. In the first new run, 1,960 requests per second waited for an older reader of a link count.
The kernel sends a mount's links and unlinks of one file one at a time, and each mount has over three per second. So a queue forms in every mount when one takes about 300 ms, and the calls behind it start late.
In the last run the p99 of a create alone was 213 ms, that of a link 1,065 ms, and that of all mutations from their scheduled start 2,064 ms. Each such leader is soon taken for a slow server, and the shard moves on without a gain.

**2. The processors set the p50.** A third of the clients' requests are gone, but the server and the mount use as much CPU time as before, and the machines are 64% busy instead of 66%. The expectation that fewer requests would free them was wrong.
Servers still receive 10.6 messages and sync twice per call, and 6.5 of those messages come from other servers. The threads wait for a core longer than they run. A create alone takes 29 to 36 ms in the growth, which is already over twice the limit.
Under overload, 28,500 calls per second leave 15% idle, so without the first cause these machines could not complete many more.

**3. The growth has three parts above its limit.** In the last run, the median new server received 89 to 101 MB/s from second 6 to 54, against the 117 of its best 4 s. Its rate then fell to 25 MB/s at second 72, while the last shards finished.
The handoffs and moves took another 16 to 20 s in the three runs, instead of 28 to 67 s, and transfer almost nothing. That alone is 0.16 of the growth, so a tail under 0.1 needs them to overlap the precopy.
At a fifth of the bytes, the ETA was 21 to 37% too short, against 45 to 64% before.
