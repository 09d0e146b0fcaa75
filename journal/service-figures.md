# The main job on one machine, before and after the fixes of service

The command is that of [five-voter-figures.md](five-voter-figures.md): 12 servers grow to 16 under 5,000 calls per second. The series had a fresh machine with 32 AMD EPYC vCPUs,
on a host with other tenants. The builds alternated, the left one first. No run had an error, a wrong answer or a leader timeout.

`benchmarks/run.py workflow-growth --servers 12 --new-servers 4 --clients 8 --workers 256 --rate 5000 --link-mbit 0 --preload-mb 1600 --warmup-seconds 10 --steady-seconds 20 --move-seconds 60 --json`

| | Before: `945ab451` | After: `44becd33` |
|---|---|---|
| Wait of the vCPUs for the host, s | 1.8, 27.9, 7.6 | 75.5, 21.7, 24.1 |
| Mutation p50 before the growth, ms | 3.8, 4.2, 4.1 | 10.0, 5.2, 5.1 |
| Mutation p99 before it, ms | 13, 15, 15 | 983, 54, 168 |
| p99 of a sync then, ms | 2.1, 2.9, 3.1 | 15.0, 12.7, 15.5 |
| Steal time then, % | 0.04, 0.6, 0.4 | 5.1, 2.5, 1.7 |
| Mutation p50 in the growth, ms | 7.9, 12.7, 17.7 | 15.2, 10.6, 9.6 |
| Mutation p99 in the growth, ms | 48, 182, 176 | 91, 60, 66 |
| p99 of a sync then, ms | 8.3, 22.1, 46.9 | 10.7, 10.3, 9.3 |
| Steal time then, % | 0.3, 2.0, 0.8 | 7.5, 0.9, 2.4 |
| Duration of the move, s | 5.0, 7.2, 4.9 | 5.7, 5.0, 5.0 |
| Moved files per new server, MB/s | 41, 29, 41 | 36, 41, 38 |
| Cores of the servers before the growth | 5.8, 6.6, 6.2 | 6.7, 6.4, 6.7 |
| Cores of the mounts before it | 6.8, 7.9, 7.4 | 9.2, 8.3, 8.2 |
| Cores of the load generators before it | 1.5, 1.6, 1.5 | 1.7, 1.6, 1.6 |
| Cores of the servers in the growth | 12.6, 9.7, 12.4 | 11.3, 11.8, 11.0 |
| Cores of the mounts in the growth | 8.3, 8.9, 8.8 | 8.7, 8.7, 8.7 |
| Cores of the load generators in the growth | 1.7, 1.7, 1.7 | 1.7, 1.6, 1.7 |

**These runs show no gain in the growth.** The median p99 is 176 ms before and 66 ms after, inside the old build's range. The old build's two slow runs had the slowest syncs,
and the growth's windows last only 5 to 8 s.

**Before the growth, the new build is worse in all three runs.** The median p99 is 168 ms against 15, the median p50 5.2 ms against 4.1, and the mounts use 8.3 cores against 7.4.
The same three windows had more steal time and slower syncs than any of the old build's. The steal time comes from the host, and the unchanged load generators used more CPU too.
The slower syncs could come from the host or from the build. This series cannot separate the two, so it neither establishes nor excludes a regression.

### A second series

The same command on another fresh machine, with the final commit of those fixes and the new build first. No run had an error or a wrong answer.

| | Before: `945ab451` | After: `c18cd3ad` |
|---|---|---|
| Mutation p50 before the growth, ms | 4.0, 6.0, 4.9 | 4.2, 5.9, 3.7 |
| Mutation p99 before it, ms | 14, 406, 64 | 37, 44, 12 |
| p99 of a sync then, ms | 3.2, 13.0, 11.5 | 14.9, 7.7, 2.5 |
| Steal time then, % | 0.30, 1.53, 0.05 | 0.03, 5.31, 0.03 |
| Mutation p50 in the growth, ms | 15.9, 10.5, 12.9 | 7.9, 20.5, 9.7 |
| Mutation p99 in the growth, ms | 199, 61, 92 | 40, 118, 65 |
| Moved files per new server, MB/s | 36, 41, 56 | 49, 27, 43 |
| Cores of the servers before the growth | 6.1, 6.2, 5.3 | 5.1, 6.8, 5.3 |
| Cores of the mounts before it | 7.2, 8.0, 6.6 | 6.2, 9.2, 6.4 |

The slowdown of the first series did not repeat. The ranges overlap in every figure, so this series shows neither a gain nor a cost.

## One `hlfs rm -r` of a million files beside another client

Another fresh machine of the same kind, with one new local cluster of 5 servers per run, under `/var/tmp`. The builds alternated, the left one first.
`hlfs bench --workload create --operations 1000000 --seconds 200 --file-size 0 --preload-size 0 --prefix /old --workers 512 --no-verify` created the files in 15 to 17 s.
The other client ran `hlfs bench --workers 75 --rate 500`, open-loop, from 30 s before `hlfs rm -r /old`. It had no error, wrong answer or miss.
The windows before and after the removal last 20 s each. The second one starts when the command ends, so it is no idle control: the reclamation follows the removals by 10 s.

| | Before: `945ab451` | After: `44becd33` |
|---|---|---|
| Wait of the vCPUs for the host, s | 0.5, 21.1, 1.5 | 2.8, 2.3, 0.5 |
| Mutation p99 before the removal, ms | 4.5, 8.4, 10.1 | 7.0, 6.1, 6.0 |
| Mutation p99 during it, ms | 55.8, 80.9, 48.6 | 11.8, 13.6, 11.6 |
| Ratio of the two | 12.5, 9.6, 4.8 | 1.69, 2.21, 1.96 |
| Mutation p99 after it, ms | 17.2, 16.3, 17.9 | 8.6, 12.5, 8.3 |
| Mutation p50 before it, ms | 1.3, 1.5, 1.4 | 1.6, 1.4, 1.6 |
| Mutation p50 during it, ms | 11.0, 15.1, 9.7 | 2.0, 2.3, 2.0 |
| Duration of the removal, s | 24, 30, 23 | Over 120, 80, 83 |

The new build's first removal was killed at the measurement's limit of 120 s, with about 46,000 files left.

**The median p99 during the removal falls from 56 ms to 12, and the removal takes 3.4 times as long** (median 83 s against 24). The ranges do not overlap in either figure.
The aim of at most twice the p99 is met in two runs and missed in one.

In all six runs, the window before the removal has a p99.9 of 76 to 113 ms, whose cause was not investigated. It begins about 10 s after the creation, so its p99 may exceed that of a settled cluster,
and the ratios may be too low. The removal's duration without another client was not measured.
