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

## The pipeline mix beside MooseFS 3.0.117

A fresh machine with 32 AMD EPYC vCPUs, on a host with other tenants. Three rounds: `24c3b458` at both sizes, then at each size `d81f69e6`, MooseFS and MooseFS strict.
Each run had a fresh cluster with 12 servers and 4 mounts, and lasted 6 s, with 64 threads (4 KiB) or 32 (1-4 MiB).
`DURATION_SECONDS=6 compare-peers DIRECTORY SYSTEM -- --file-size SIZE --threads COUNT`. Steal time covers the whole run with its setup, summed over the vCPUs.

| | hlfs `24c3b458` | hlfs `d81f69e6` | MooseFS | MooseFS strict |
|---|---|---|---|---|
| 4 KiB, operations/s | 10,959, 10,864, 11,607 | 12,569, 11,487, 7,057 | 19,961, 19,221, 10,749 | 2,638, 2,600, 2,000 |
| p99, ms | 25, 23, 15 | 14, 15, 41 | 12, 13, 31 | 65, 64, 98 |
| CPU s per 1,000 operations | 1.81, 1.84, 1.80 | 1.68, 1.82, 2.19 | 0.77, 0.76, 1.00 | 2.10, 2.24, 2.50 |
| Steal time, s | 3, 17, 9 | 3, 3, 45 | 2, 0, 47 | 7, 0, 9 |
| 1-4 MiB, operations/s | 981, 878, 1,015 | 1,026, 906, 971 | 1,466, 2,334, 2,819 | 341, 405, 374 |
| p99, ms | 567, 409, 501 | 569, 362, 464 | 167, 112, 83 | 1,115, 910, 958 |
| Written, MB/s | 255, 226, 264 | 266, 233, 250 | 404, 619, 713 | 104, 124, 115 |
| CPU s per 1,000 operations | 11.0, 10.9, 8.3 | 8.6, 9.8, 8.8 | 13.4, 8.5, 7.0 | 13.3, 12.3, 12.7 |
| Steal time, s | 0, 45, 10 | 3, 38, 13 | 35, 7, 4 | 9, 3, 17 |

At both sizes, the new build's median rate is inside the old build's range: no measured gain.
Within a round, `d81f69e6` has 0.60-0.66 (4 KiB) and 0.34-0.70 (1-4 MiB) times the rate of MooseFS, and 3.5-4.8 and 2.2-3.0 times that of MooseFS strict.
hlfs and MooseFS strict had no error or wrong answer. MooseFS had one wrong link count (4 KiB, round 2).
By default MooseFS syncs nothing and caches for a second; strict syncs and has no such caches. Both have one copy of the metadata and no TLS.

With 1-4 MiB, both builds are slower than the earlier figures of `020d796` (1,315-1,696 operations/s, p99 106-148 ms). Those come from another machine; the cause was not investigated.
