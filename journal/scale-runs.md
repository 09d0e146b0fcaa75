# The main job on separate machines, with five voters

## Questions

These were written before the machines were started. One machine cannot answer them, because all its servers share one disk and one set of cores.

1. On one machine the growth's p99 was sometimes a second. Does that occur when each server has its own disk? What do five voters cost there? 12 → 16 servers suffice.
2. Does [one scheduler for each server](background-scheduler.md) move faster than the shards' throttles at the same p99, when the disk is not shared? The same size.
3. What are the p99 and the migration rate at the user's size, 120 → 160 servers at 20,000 calls per second? Does any call fail when two servers lose power in that growth?
4. Is the final code slower than `020d796` on separate machines? 12 → 16 servers, alternating.

## Method

The machines and commands are those of [main-job-figures.md](main-job-figures.md): 2 cores, each with a server, a mount and 25 workers at 167 calls per second.
**Their hosts withheld 7 to 25% of the CPU time on average, and up to 67% on single machines.** A bare echo's steady p99 was 13 to 64 ms, against 11 to 16 in the earlier runs.
So these latencies rank only builds that ran on the same machines, and those only roughly. Every finished run is listed; three were stopped before their end, to change the series or to end it.
None had an error or a wrong answer, and each passed its final checks.

## 12 → 16 servers: voters and the scheduler

"Throttles" is `eb74236`. "Scheduler" adds the changes of `757ad2a`, and "precopy changes" those up to `375631c`. [Delayed appends](cheaper-followers.md) were not adopted.
With `--preload-mb 1000`:

| Run | Build | Stolen, % | Echo p99, ms | Mutation p50 / p99, steady → growth, ms | Server, steady, % of a core | Move, s | MB/s per new server | Time of the last 5% |
|---|---|---|---|---|---|---|---|---|
| 1 | Throttles | 18 → 15 | 33 → 38 | 30 / 344 → 28 / 524 | 24 | 40 | 21.4 | 43% |
| 2 | Scheduler | 11 → 12 | 22 → 28 | 18.2 / 162 → 25 / 244 | 23 | 29 | 28.5 | 29% |
| 3 | Delayed appends | 16 → 16 | 24 → 52 | 26 / 207 → 35 / 705 | 25 | 32 | 24.7 | 42% |
| 4 | Throttles, three voters | 19 → 14 | 41 → 32 | 27 / 471 → 21 / 266 | 20 | 34 | 24.9 | 46% |
| 5 | Throttles | 8 → 8 | 17.4 → 25 | 15.7 / 137 → 16.4 / 158 | 24 | 33 | 24.7 | 32% |

With `--preload-mb 2600`:

| Run | Build | Stolen, % | Echo p99, ms | Mutation p50 / p99, steady → growth, ms | Server, steady, % of a core | Move, s | MB/s per new server | Time of the last 5% |
|---|---|---|---|---|---|---|---|---|
| 1 | Scheduler and precopy changes | 9 → 12 | 29 → 36 | 15.6 / 303 → 22 / 397 | 24 | 49 | 42.9 | 19% |
| 2 | Throttles | 12 → 10 | 50 → 40 | 18.4 / 426 → 20.0 / 512 | 24 | 54 | 39.0 | 31% |
| 3 | Scheduler | 15 → 10 | 63 → 28 | 20.0 / 844 → 18.9 / 174 | 24 | 42 | 46.3 | 17% |
| 4 | Scheduler and precopy changes | 9 → 10 | 13.3 → 49 | 16.4 / 108 → 17.9 / 492 | 24 | 52 | 39.2 | 15% |
| 5 | Throttles | 8 → 10 | 16.6 → 31 | 14.7 / 147 → 17.4 / 231 | 23 | 55 | 35.0 | 31% |
| 6 | Scheduler and precopy changes | 7 → 12 | 19.5 → 41 | 13.3 / 180 → 19.5 / 397 | 22 | 52 | 40.1 | 25% |
| 7 | Throttles | 12 → 14 | 33 → 39 | 17.7 / 236 → 23 / 770 | 23 | 84 | 23.3 | 13% |
| 8 | Scheduler | 12 → 16 | 28 → 54 | 19.2 / 307 → 33 / 967 | 24 | 73 | 28.0 | 39% |

1. Five voters cost a fifth more CPU time at this rate. The p99 follows the echo's, at 6 to 20 times its value, so separate disks do not show what causes the tails on one machine.
2. The scheduler's builds moved 28 to 46 MB/s against 23 to 39, and no difference in the p99 is visible. The precopy changes showed no gain, and [two of the three were reverted](precopy-rate.md).

## 12 → 16 servers: against `020d796`

Other machines, with `--preload-mb 2000`.

| Run | Build | Stolen, % | Echo p99, ms | Mutation p50 / p99, steady → growth, ms | Server, steady, % of a core | Move, s | MB/s per new server | Time of the last 5% |
|---|---|---|---|---|---|---|---|---|
| 1 | `020d796` | 25 → 18 | 55 → 47 | 74 / 2,015 → 49 / 2,195 | 21 | 54 | 29.1 | 7% |
| 2 | `17290f9` | 14 → 12 | 34 → 28 | 26 / 352 → 26 / 252 | 27 | 49 | 32.2 | 22% |
| 3 | `020d796` | 17 → 16 | 36 → 41 | 29 / 1,040 → 35 / 1,081 | 22 | 58 | 28.1 | 30% |
| 4 | `17290f9` | 15 → 14 | 36 → 38 | 24 / 430 → 33 / 631 | 26 | 53 | 30.4 | 20% |
| 5 | `020d796` | 15 → 13 | 22 → 29 | 25 / 256 → 25 / 223 | 22 | 61 | 27.1 | 28% |
| 6 | `17290f9` | 9 → 12 | 21 → 31 | 17.7 / 172 → 21 / 434 | 28 | 58 | 27.2 | 22% |

The medians favor the new build, but it also had less stolen time, and the best p99 in a growth is the old build's.

## 120 → 160 servers

20,000 calls per second and `--preload-mb 2600`. The three planned runs were cut to one and a control, because the hosts' contention hid the targets.
Run 3 has `--preload-mb 1000`, another kind of disk, and two old servers without mounts. Those lose power 19 s after the join, and start again 45 s later.

| Run | Build | Stolen, % | Echo p99, ms | Mutation p50 / p99, steady → growth, ms | Server, steady, % of a core | Move, s | MB/s per new server | Time of the last 5% |
|---|---|---|---|---|---|---|---|---|
| 1 | `17290f9` | 13 → 13 | 48 → 50 | 40 / 3,047 → 48 / 4,129 | 25 | 189 | 10.9 | 29% |
| 2 | `020d796` | 15 → 13 | 42 → 42 | 38 / 1,622 → 39 / 1,556 | 21 | 156 | 12.8 | 48% |
| 3 | `17290f9`, two power losses | 13 → 14 | 40 → 48 | 45 / 2,818 → 225 / 25,428 | 24 | 157 | 5.2 | 38% |

| Target | Result | |
|---|---|---|
| A p99 of 30 ms in the growth, or 2.5 times the echo's (125 ms) | 4,129 ms | Missed |
| 40 MB/s per new server | 10.9 | Missed |
| No error when two servers lose power | None of 3.1 million calls failed, and the growth finished | Met, at a p99 of 25 s |

**The new build was worse than `020d796` in this one pair.** The system calls alone had a p99 of 582 against 467 ms in the growth. The rest is the workers' backlog: runs 1 and 3 left
8,986 and 10,454 calls unissued, and run 2 none. The close of a large file took 49 against 33 ms at the median, and new servers received 49 against 74 MB/s. The cause is unknown.

In run 3, the p99 of links and unlinks was 2 to 8 s in most samples from the join on, also before the power loss and after the restart, while that of creates stayed near 0.3 s.
The guess is that the server of the most linked reference was short of CPU time; nothing recorded it. Followers timed out on their leaders 18 times.

750 → 1,000 servers were not run. [One server's messages grow with the clients](client-count-scaling.md), and these machines were already past their limit at a tenth of that load.
