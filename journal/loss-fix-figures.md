# The main job before and after the fixes of losses

The command is that of [five-voter-figures.md](five-voter-figures.md): 12 servers grow to 16 under 5,000 calls per second. Each series had a fresh machine with 32 AMD EPYC vCPUs and one disk,
on a host with other tenants. The builds alternated, the left one first. No run had an error or a wrong answer.

| | First: `f9544ce` | `1f94d2f` | Second: `1eddd83` | `f9544ce` |
|---|---|---|---|---|
| Wait of the vCPUs for the host, s | 134, 3, 7 | 12, 10, 2 | 461, 362, 4 | 410, 124, 187 |
| Mutation p50 before the growth, ms | 9.2, 3.7, 4.1 | 4.4, 5.2, 3.9 | 16.6, 54.8, 5.2 | 9.9, 6.1, 8.7 |
| Mutation p99 before it, ms | 152, 12, 14 | 34, 92, 25 | 287, 3,473, 108 | 60, 56, 328 |
| p99 of a sync then, ms | 13.7, 2.3, 3.2 | 11.7, 12.8, 9.5 | 9.1, 15.9, 17.9 | 6.2, 4.9, 12.9 |
| Mutation p50 in the growth, ms | 20.5, 13.6, 8.0 | 7.2, 7.5, 8.4 | 34.8, 45.6, 9.2 | 20.0, 9.0, 38.9 |
| Mutation p99 in the growth, ms | 623, 393, 66 | 74, 87, 62 | 283, 2,015, 101 | 108, 88, 958 |
| Moved files per new server, MB/s | 18, 27, 42 | 39, 36, 39 | 14, 11, 42 | 26, 42, 14 |
| Received by the new servers in the growth, GB | 3.2, 3.3, 2.9 | 5.4, 4.9, 3.5 | 3.4, 4.3, 4.0 | 3.7, 4.7, 3.8 |
| Cores of the servers before the growth | 5.7, 5.4, 6.0 | 5.7, 5.3, 5.6 | 6.3, 5.6, 5.1 | 6.5, 6.4, 5.6 |

`1f94d2f` has the first version of the write fence, the counted copies and most recalls. `1eddd83` has all fixes.

**These runs show no cost in the growth, and cannot exclude one.** The medians favor the new build in the first series and the old one in the second, whose host was starved.
The extra received bytes of the first series did not recur.

One difference remains unexplained. In the runs with a quiet host, the p99 before the growth was 25 to 108 ms with the fixes, and 12 to 14 ms without. The disk's syncs were slower in the same runs:
10 to 18 ms against 2 to 3. The old build has only two such runs, both first in their pair.

The fixes add no sync and no write. `f9544ce` and `24c3b458` ran the same load side by side, with 6 servers and 500 offered calls per second, on six overloaded cores. Their whole runs made 7,987 and 7,985 calls of `fsync`,
17,077 and 17,068 of `fdatasync`, 19,541 and 19,533 of `pwrite`, and 63,178 and 61,348 log writes. The steady windows had 1.82 and 1.83 log syncs per call. Bytes were not counted. So the slower syncs were probably the host's.

The costs of single calls are in [write-fence](write-fence.md), [write-delegations](write-delegations.md), [counted-copies](counted-copies.md) and [sync-decisions](sync-decisions.md).
