# The main job on one machine, before and after the changes for speed

The command is that of [five-voter-figures.md](five-voter-figures.md): 12 servers grow to 16 under 5,000 calls per second. The series had a fresh machine with 32 AMD EPYC vCPUs,
on a host with other tenants. The builds alternated, the left one first. No run had an error, a wrong answer or a leader timeout.

| | Before: `24c3b458` | After: `d81f69e6` |
|---|---|---|
| Wait of the vCPUs for the host, s | 0.8, 7.8, 45.0 | 12.4, 11.6, 4.0 |
| Mutation p50 before the growth, ms | 3.7, 4.4, 5.6 | 7.4, 4.0, 4.0 |
| Mutation p99 before it, ms | 12, 27, 37 | 360, 14, 94 |
| p99 of a sync then, ms | 1.9, 9.6, 10.9 | 12.5, 3.2, 52.7 |
| Mutation p50 in the growth, ms | 6.6, 10.2, 14.6 | 10.6, 11.5, 7.6 |
| Mutation p99 in the growth, ms | 35, 90, 120 | 79, 141, 44 |
| p99 of a sync then, ms | 5.3, 10.4, 11.5 | 9.4, 21.3, 8.5 |
| Duration of the move, s | 5.0, 3.4, 5.2 | 3.5, 7.0, 4.9 |
| Moved files per new server, MB/s | 44, 63, 37 | 61, 29, 43 |
| Cores of the servers before the growth | 5.5, 5.7, 5.4 | 5.8, 6.5, 5.2 |
| Cores of the mounts before it | 6.5, 7.2, 7.3 | 7.8, 7.3, 6.4 |
| Cores of the servers in the growth | 12.0, 12.2, 10.3 | 12.1, 9.3, 11.0 |
| Cores of the mounts in the growth | 8.3, 8.1, 8.6 | 8.0, 8.0, 8.1 |

**These runs show no gain in the growth.** The median p99 is 90 ms before and 79 ms after, well inside the old build's range. The growth's windows last only 4 to 8 s.
Within each build, the order of the three p99 values is that of the syncs' p99.

**Before the growth, the p99 is worse in two of the new build's three runs.** The run with 94 ms had a sync p99 of 53 ms. The run with 360 ms is unexplained: its sync p99 was 12.5 ms
and its steal time at most 1.7%, against 10.9 ms and 0.9% in the old build's run with 37 ms. Three runs neither establish nor exclude a regression.

[where-time-goes.md](where-time-goes.md) has the figures from separate machines.
