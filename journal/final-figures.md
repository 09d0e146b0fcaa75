# Figures on one machine, before and after the last fixes

Each series had a fresh machine with 32 AMD EPYC vCPUs, on a host with other tenants. The builds alternated, the left one first. Each series ran once.

## The main job

The command is that of [service-figures.md](service-figures.md): 12 servers grow to 16 under 5,000 calls per second. No run had an error, a wrong answer, a miss or a leader timeout, and every move and final verification finished.

| | Before: `c18cd3ad` | After: `1cb5ede3` |
|---|---|---|
| Wait of the vCPUs for the host, s | 82.3, 1.2, 16.7 | 1.3, 2.5, 16.0 |
| Mutation p50 before the growth, ms | 5.2, 3.7, 3.9 | 4.3, 4.7, 4.0 |
| Mutation p99 before it, ms | 211, 12, 15 | 33, 46, 14 |
| p99 of a sync then, ms | 10.4, 2.1, 4.7 | 10.1, 15.5, 3.1 |
| Steal time then, % | 8.96, 0.03, 0.12 | 0.04, 0.03, 0.54 |
| Mutation p50 in the growth, ms | 9.1, 10.0, 7.0 | 6.7, 10.6, 20.2 |
| Mutation p99 in the growth, ms | 328, 78, 57 | 30, 72, 340 |
| p99 of a sync then, ms | 30.0, 18.8, 9.4 | 6.5, 10.7, 32.5 |
| Steal time then, % | 3.13, 0.08, 0.28 | 0.07, 0.03, 0.54 |
| Duration of the move, s | 7.2, 5.0, 5.4 | 4.9, 3.4, 9.7 |
| Moved files per new server, MB/s | 28, 41, 39 | 43, 63, 20 |
| Cores of the servers before the growth | 6.0, 5.4, 5.7 | 5.2, 4.9, 6.1 |
| Cores of the mounts before it | 8.1, 6.3, 6.9 | 6.4, 6.3, 7.2 |
| Cores of the load generators before it | 1.9, 1.4, 1.5 | 1.4, 1.4, 1.5 |
| Cores of the servers in the growth | 9.4, 10.3, 10.3 | 11.1, 11.9, 8.5 |
| Cores of the mounts in the growth | 8.3, 7.8, 8.1 | 8.3, 7.7, 8.2 |
| Cores of the load generators in the growth | 1.6, 1.5, 1.5 | 1.5, 1.5, 1.6 |

**The series shows neither a gain nor a cost.** The ranges overlap in every figure. The median p99 in the growth is 78 ms before and 72 ms after, and the new build has both the best and the worst run.
Each build's worst growth had its slowest syncs. The growth's windows last only 4 to 10 s.

Before the growth, the new build's medians are worse: a p50 of 4.3 ms against 3.9, and a p99 of 33 ms against 15. Its two slower windows had slow syncs and almost no steal time.
The syncs could be slow because of the host or of the build. `c18cd3ad` had such a window in [its earlier series](service-figures.md#a-second-series) (a p99 of 37 ms, syncs of 14.9 ms, 0.03% steal time).
Three runs with this spread cannot exclude a small regression, and one machine says nothing about the job on 160.

## One `hlfs rm -r` of a million files beside another client

The question is whether the removal at most doubles the other client's mutation p99. The method is that of [service-figures.md](service-figures.md#one-hlfs-rm-r-of-a-million-files-beside-another-client),
with a limit of 400 s instead of 120. Both builds have `bff6a7e0`, which limits a removal's wait for its admission and came after that series.
The files were created in 16 to 17 s, and every removal finished. No run had an error, a wrong answer or a miss.

| | Before: `c18cd3ad` | After: `370746ea` |
|---|---|---|
| Wait of the vCPUs for the host, s | 0.8, 1.4, 3.5 | 5.9, 0.6, 7.5 |
| Mutation p99 before the removal, ms | 9.3, 4.0, 4.1 | 6.3, 5.1, 7.9 |
| Mutation p99 during it, ms | 10.9, 12.5, 11.9 | 12.5, 12.2, 15.6 |
| Ratio of the two | 1.16, 3.14, 2.93 | 2.00, 2.41, 1.97 |
| Mutation p99 after it, ms | 7.9, 8.8, 8.6 | 7.7, 7.1, 8.4 |
| Mutation p50 before it, ms | 1.5, 1.3, 1.3 | 1.5, 1.3, 1.5 |
| Mutation p50 during it, ms | 1.8, 1.9, 1.8 | 2.0, 1.9, 2.4 |
| Mutation p99.9 before it, ms | 108, 85, 74 | 125, 101, 160 |
| Mutation p99.9 during it, ms | 18, 31, 25 | 24, 22, 27 |
| Duration of the removal, s | 83, 81, 81 | 86, 80, 97 |

**The aim of at most twice the p99 is not met.** Three of the six runs exceed it, and two more are within the histogram's resolution (1.6%) of 2.

The lower median ratio of the new build (2.00 against 2.93) is no gain. The p99 during the removal is 11 to 16 ms in all runs, and the ratio mostly follows the control, which varies from 4.0 to 9.3 ms.
The new build's p50 during the removal is slightly higher in all three runs. Its two slowest runs had the longest waits for the host, so the series does not establish a cost.

Each control has about 4,000 mutations, and again a p99.9 of 74 to 160 ms, whose cause was not investigated. That stall can raise the control's p99, so the ratios on a settled cluster may be higher.
