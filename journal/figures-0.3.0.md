# The figures of 0.3.0 and of the builds around it

These were the published figures until [the changes for the main job](where-time-goes.md). "hlfs" is the build of each section's own journal entry. [docs/performance.md](../docs/performance.md) has the current figures.

All figures use the default settings: three replicas, syncs and TLS. Lists are all runs in order. No run of hlfs had an error or a
wrong answer. [benchmarks.md](../docs/internals/benchmarks.md) has the workloads and the commands, and [overload.md](../docs/internals/overload.md) the figures under overload.
The journal has the measured commits and the analysis, for [separate machines](scale-runs.md) and [one machine](round-figures.md).

## The main job on one machine

The workflow benchmark with 12 servers that grow to 16, 8 mounts and 5,000 calls per second. All servers share one disk and 32 AMD EPYC vCPUs, whose host has other tenants.
The latencies follow the disk's and the host's contention, and vary too much to rank the builds. [The journal](loss-fix-figures.md) has the command, that contention and a second series.

| | hlfs | 0.3.0 |
|---|---|---|
| Mutation p50; p99 before the growth, ms | 16.6, 54.8, 5.2; 287, 3,473, 108 | 9.9, 6.1, 8.7; 60, 56, 328 |
| Mutation p50; p99 in the growth, ms | 34.8, 45.6, 9.2; 283, 2,015, 101 | 20.0, 9.0, 38.9; 108, 88, 958 |
| Moved files per new server, MB/s | 14, 11, 42 | 26, 42, 14 |
| Cores of all servers; of all mounts, before the growth | 6.3, 5.6, 5.1; 9.3, 6.5, 6.9 | 6.5, 6.4, 5.6; 9.6, 9.0, 8.1 |
| Wait of the vCPUs for the host, s | 461, 362, 4 | 410, 124, 187 |
| Mutation p50; p99 with `--archive-directories 50000` and no growth, ms | | 3.8, 3.7, 3.8; 12, 12, 13 (`ba25dc8`) |

The other figures of this entry were measured before the write fence and the counted copies.

## The main job on separate machines

The [workflow benchmark](../docs/internals/benchmarks.md#separate-machines). Each server is a virtual machine with 2 cores, which also run a mount, a user-space network tunnel, and 25 workers
that offer 167 system calls per second. The hosts withheld 9 to 25% of the CPU time on average, and up to 67% on single machines, so a bare round trip had a p99 of 21 to 55 ms.

| | hlfs | 0.2.0 |
|---|---|---|
| 12 → 16 servers, `--preload-mb 2000`: mutation p99 before the growth, ms | 352, 430, 172 | 2,015, 1,040, 256 |
| Mutation p99 in the growth, ms | 252, 631, 434 | 2,195, 1,081, 223 |
| Moved files per new server, MB/s | 32, 30, 27 | 29, 28, 27 |
| 120 → 160 servers, 20,000 calls per second, `--preload-mb 2600`, one run: mutation p50; p99 before the growth, ms | 40; 3,047 | 38; 1,622 |
| Mutation p50; p99 in the growth, ms | 48; 4,129 | 39; 1,556 |
| Moved files per new server, MB/s | 10.9 | 12.8 |
| CPU of a server; of a mount, before the growth, % of a core | 25; 20 | 21; 21 |

In a further growth to 160, two servers lost power for 45 s. No call failed, but the mutations' p99 was 25 s; links and unlinks had slowed before the fault.
On quieter hosts, [a build before 0.2.0](main-job-figures.md) grew to 160 with a p99 of 102 ms at 17 MB/s. At that rate, growing an archive of 2 PB by a third takes 9 days.

The next three sections measured that earlier build. It has three voters, and lacks the [correctness fixes](correctness-costs.md) that add one or two round trips to each change through a mount.

## 752 servers grow to 1,000

One run on 250 such machines with four servers each, and `--workers 54 --rate 107 --preload-mb 1450`: 10,152 workers offer and complete 20,100 calls per second.
The mutations' p99 was 99 ms before the growth, 174 ms during the precopy, and 266 ms in its first 30 s. A server used at most 401 MB.
The rebalance of 79 GB took 190 s. The load ended after 135 s, so the latency while names move is unknown at this size. That phase saturated the new machines'
cores, and followers then timed out on their leaders 101 times among the 8,000 shards.

## Faults and other loads

Smaller clusters of the same machines, each with one server and 167 calls per second unless stated. Latencies are the mutations' p99 in ms.

| Measurement | Result |
|---|---|
| One of 48 servers is lost with 4 GB: seconds from `hlfs cluster recover` until every shard has three replicas | 19, 21, 23. Release 0.1.0, without directory renames: 59 |
| Latency before → in that rebuild | 51 → 93, 58 → 82, 92 → 113. Release 0.1.0: 81 → 852 |
| 12 servers restart, one every 5 s: latency before → meanwhile | 44 → 44, 45 → 55, 89 → 83 |
| One server is delayed by 100 ms, and another's disk does 100 operations per second; neither has a mount. Latency before → in the first 10 s → afterwards | 15 servers: 40 → 1,130 → 180, 110 → 1,114 → 221. 45 servers: 56 → 541 → 124 |
| 12 servers, a mount for each of the 300 workers: latency | 410, 256 |
| 12 → 16 servers, every file 1-4 MiB, 120 calls per second and machine: latency before → in the growth | 2,851 → 614. At 200 calls per second the cores saturate, and 85-90% of the calls complete |
| 11 servers: network bytes per byte that is written and renamed within a small directory (`--sizes large --rate 40 --no-reads`, one shard per server). One upload in 11 is local | 2.94, 2.94, 2.94 |

A shard with two slow members stays slow. In a directory of hundreds of files, or between unrelated directories, a rename from an
[unrecognized temporary name](../docs/internals/architecture.md#layouts) still copies the file once more.

## 12 servers grow to 16, beside GlusterFS

The same kind of machines with `--preload-mb 600 --rate 8 --workers 4`: 96 calls per second, which GlusterFS sustains. Each run had its own machines.
GlusterFS had three bricks per server and its default rebalance throttle, and its moves were ended after 151 s. A growth of hlfs contains only 600-700 mutations.

| | hlfs | GlusterFS 10.3 |
|---|---|---|
| Mutation p99 before the growth, ms | 26, 30, 26 | 178, 99, 100 |
| Mutation p99 in the growth, ms | 28, 26, 31 | 6,619; over 1% not completed; 3,146 |
| The same for the system calls alone, ms | 27, 25, 30 | 1,065; 606; 639 |
| Moved files per new server, MB/s | 20.9, 21.1, 20.5 | 0.99, 1.10, 0.94 |
| Errors and wrong answers | 0, 0, 0 | 5, 2, 3 |

## One machine, beside GlusterFS

The same kind of machine as in the first section runs 12 servers, 4 mounts and a closed loop of 64 threads (32 with 1-4 MiB).
The **pipeline mix** repeats a run of 167 operations: 100 stats and reads, 16 creates, 16 renames, 8 hard links, 24 unlinks, a `mkdir`, a listing
and an `rmdir`. The systems alternate. A run lasts 6 s, so it contains few of the deletions and moves that start after 10 s.

```sh
benchmarks/run.py experiment steady --through-mounts --seconds 6 -- --file-size 17K-128K
benchmarks/run.py experiment steady --workers 1536 --seconds 8    # the library
```

| Operations per second (p99, ms) | 4 KiB | 17-128 KiB (hlfs: `ba25dc8`) | 1-4 MiB |
|---|---|---|---|
| hlfs | 11,429, 11,348, 12,220 (15-17) | 8,934, 6,189, 7,810 (26-43) | 962, 985, 1,438 (169-438) |
| hlfs `020d796` | 12,416, 11,658, 12,192 (14-16) | 7,320, 6,663, 7,384 (32-38) | 981, 1,034, 1,038 (346-446) |
| hlfs `71c9898` | 16,943, 16,831, 17,244 (16-18) | | 924, 976, 982 (286-399) |
| MooseFS 3.0.117 | 19,480, 18,259, 19,098 (12-14) | 14,644, 16,146, 16,765 (15-19) | 1,761, 2,367, 2,877 (85-138) |
| MooseFS with syncs, and without attribute and entry caches | 2,380, 2,210, 2,577 (67-81) | 2,158 (85) | 363 (990) |
| GlusterFS 10.3 with its metadata caches | 3,593, 3,771, 3,926 (58-69) | 2,571 (101) | 1,254 (122) |

By default MooseFS syncs nothing, and has one copy of its metadata and no TLS. It gave wrong link counts in three of nine runs, and GlusterFS in every run.
With small files, mounts are slower than in `71c9898` and in 0.1.0 (38,879, 38,196 and 40,685 with 4 KiB, on another machine of the type). The kernel caches of 0.1.0 gave outdated answers
after a pause of the machine. Each mount's event loop is the limit, so more mounts serve more.

`benchmarks/workloads/source-tree MOUNT /usr/include/boost/spirit` times one process on 1,178 entries:

| Seconds | `tar -x` | `ls -lR` | `find` | `rm -rf` |
|---|---|---|---|---|
| hlfs `ba25dc8` | 6.63, 8.91, 8.76 | 1.06, 1.48, 1.25 | 0.42, 0.59, 0.46 | 2.32, 3.14, 2.83 |
| hlfs `020d796` | 6.87, 7.57, 7.33 | 1.12, 1.53, 1.34 | 0.40, 0.52, 0.48 | 2.60, 2.31, 2.44 |
| MooseFS | 3.46, 3.86, 3.71 | 0.35, 0.39, 0.41 | 0.07, 0.07, 0.09 | 0.50, 0.60, 0.60 |
| hlfs 0.1.0, on another machine | 3.38, 3.12, 2.98 | 0.16, 0.16, 0.17 | 0.06, 0.06, 0.06 | 0.97, 1.12, 1.01 |
| GlusterFS, on another machine | 10.22, 12.45, 10.48 | 0.49, 0.70, 0.50 | 0.49, 0.67, 0.48 | 3.00, 4.09, 3.11 |

With three voters, the library served 127,136, 121,836 and 90,365 operations per second with 4 KiB files, at a p99 of 57-147 ms.
The remaining figures predate the [correctness fixes](correctness-costs.md). The library's peak depends on the [number of shards](../docs/internals/shards.md#the-number-of-shards). With `--shards-per-server 1` instead of the default, it was
185,663, 179,862 and 182,400 (32-56), on another machine of the same type.

Failover, skewed loads, streams of 10 GiB and millions of files were last measured with 0.1.0
([small files](figures-small-files.md), [large files](figures-large-files.md), [scale](figures-scale.md)).
