# Figures of 0.1.0: small files on one machine

The figures, commands and designs here are those of `5249ced` and earlier. [docs/performance.md](../docs/performance.md) has the current ones.

The pipeline mix with 4 KiB files on one machine. [figures-large-files.md](figures-large-files.md) has large files and skewed
loads, [figures-scale.md](figures-scale.md) separate machines, and [benchmarks.md](../docs/internals/benchmarks.md) the commands.

**Hardware.** Two otherwise idle virtual machines, A and B. Each has 32 AMD EPYC vCPUs, 128 GiB and one virtio disk with ext4, shared
by 12 servers and the load. Twelve writers get 24,000 syncs per second from A's disk, at 0.5 ms each (`fio`, 8 KiB, `O_DIRECT`).
Their hosts withhold processors at times; **stolen** is the mean number. Each one costs about a tenth of the mounts' throughput.

**Method.** Three replicas, syncs and TLS are on. Lists are three runs in order, and the systems alternated. A ran `9a11946`, and
B `9aa8a34`. CephFS ran some hours earlier on a machine like A.

## Throughput

```sh
benchmarks/run_experiment.py steady --posix-load PROGRAM | benchmarks/summarize_results.py   # 4 mounts, 64 threads
benchmarks/run_experiment.py steady --workers 1536 | benchmarks/summarize_results.py         # the library
```

| Closed loop, 10 s | Operations per second | p99, ms | CPU µs per operation | Stolen |
|---|---|---|---|---|
| A: GlusterFS 10.3 with its metadata caches, 4 mounts | 3,936, 4,141, 3,196 | 59, 57, 74 | 5,806, 5,794, 6,357 | 0.4, 0.2, 2.2 |
| A: CephFS 16.2, 3 OSDs, 4 mounts | 2,504, 2,353, 2,428 | 120, 138, 125 | 4,403, 4,623, 4,542 | |
| **A: hlfs, 4 mounts** | 37,705, 35,817, 38,376 | 5.5, 6.6, 5.6 | 547, 570, 538 | 0.1, 0.5, 0.1 |
| **A: hlfs, library** | 131,162, 129,082, 135,897 | 50, 49, 47 | 153, 154, 148 | 0.2, 0.5, 0.1 |
| B: GlusterFS | 5,088, 4,560, 4,725 | 47, 54, 53 | 4,934, 5,174, 5,336 | 0, 0, 0 |
| B: the tag `baseline`, 4 mounts | 8,932, 17,246, 18,873 | 25, 24, 25 | 1,045, 694, 619 | 4.2, 0, 0 |
| **B: hlfs, 4 mounts** | 32,578, 49,620, 55,309 | 10.1, 5.5, 4.5 | 598, 416, 376 | 1.7, 0.1, 0 |
| B: `baseline`, library | 76,620, 80,316, 76,570 | 215, 156, 143 | 179, 181, 192 | 0.5, 0, 0.7 |
| **B: hlfs, library** | 132,115, 147,887, 149,578 | 51, 51, 60 | 143, 133, 127 | 0.6, 0, 0 |

CPU counts servers and mounts, their polling included, but not the load; the library adds 39-47 µs in the client. hlfs gave no wrong
answer. GlusterFS gave 123 to 140 wrong link counts in each run on B, and does not sync namespace operations.

| Against GlusterFS, medians | A | B | Target |
|---|---|---|---|
| Mounts: throughput | 9.6 times: **missed** | 10.5 times | 10 |
| Mounts: p99 | 1/10.6 | 1/9.8: **missed** | 1/10 |
| Mounts: CPU per operation | 1/10.6 | 1/12.4 | 1/10 |
| Library: throughput | 33 times | 31 times | 30 |

Through mounts, each of the 64 threads waits for replicated log writes for 47% of its time, for the kernel's requests and wakeups for
31%, and for lookups for 20% ([mount-throughput.md](mount-throughput.md)). The library's peak uses 25 of the 32
processors, and the 12 protocol threads are 91% busy ([socket-thread.md](socket-thread.md)).

## During a rebalance

On B, 12 servers grow to 16 under an open loop. The target is a p99 of at most 1.5 times the steady one plus
1 ms, and 10 times GlusterFS's migration rate. On a machine like A, that rate is 25.7, 24.0 and 26.5 files per second under the
2,700-3,100 operations per second that it serves (12 → 15 bricks, 512 archived files, p99 81-98 ms, with wrong link counts and listings).

```sh
benchmarks/run_experiment.py growth --seconds 10 --preload 20000 --rate 25000 --workers 384
# Add --bulk-delete 150000 --bulk-delete-rate 2000, or -- --burst-factor 2
benchmarks/run_experiment.py growth --seconds 10 --preload 20000 --rate 70000 --workers 1024
benchmarks/run_experiment.py mount-growth --seconds 6 --preload 20000 --rate 25000 --workers 64 --posix-load PROGRAM
```

The two rates are about half of the peaks through mounts and through the library. "During" includes the start of the new servers.

| Load | p99 before → during, ms | The same for mutations | Files per second | Stolen | p99 target |
|---|---|---|---|---|---|
| Library, 25,000/s | 2.8 → 11.5, 4.9 → 3.1, 8.6 → 4.0 | 3.4 → 14.1, 6.3 → 3.7, 10.6 → 4.9 | 590, 1,339, 1,006 | 2.8, 0.1, 0.1 | **Missed** in the first |
| With a bulk delete | 3.9 → 4.1, 4.5 → 6.5, 121 → 236 | 4.8 → 5.1, 6.8 → 8.2, 158 → 270 | 2,154, 1,725, 1,209 | 0.2, 0.8, 6.7 | **Missed** in the third |
| With bursts | 2.2 → 3.3, 3.3 → 5.2, 295 → 137 | 2.8 → 4.2, 4.2 → 6.7, 299 → 150 | 1,098, 872, 623 | 0, 0.3, 5.3 | Met |
| Library, 70,000/s | 5.8 → 6.8, 4.9 → 6.0, 1,098 → 2,490 | 7.2 → 9.1, 6.1 → 7.5, 1,081 → 2,490 | 675, 918, 336 | 0, 0, 4.4 | **Missed** in the third |
| Mounts, 25,000/s | 10.9 → 20.6, 8.2 → 17.0, 329 → 7,725 | Links: 17 → 31, 14 → 30, 347 → 7,739 | 912, 1,461, 334 | 0, 0, 4.0 | **Missed** |

No run had an error, 24.4% to 25.4% of the archive moved, and every run met the target for the rate.

- **The library** met the target in all eight runs with less than one stolen processor, and missed it in three of the other four. The host
  also emulates the disk, so it slows every sync when it is busy; the third round was overloaded before the growth began.
- **Mounts** miss it on a quiet host too. The generator's threads run in lockstep with one call at a time, and 40 mutations in a row.
  Each thread has 2.6 ms per call and a create takes 3.2, so the p99 is a backlog that multiplies any slowdown. After the rebalance, 16
  servers had a p99 of 11.9 and 18.8 ms. It also misses with the servers on tmpfs, so the disk is not the limit; the rest has no profile.

[rebalance-pacing.md](rebalance-pacing.md#part-3-the-slow-operations-of-a-growth) has the profiles. The tag `baseline` ran on a machine like A, with a warm-up of 2 s instead of 11:

| Load | p99 before → during, ms | Files per second |
|---|---|---|
| Library, 10,000/s | 5.3 → 17.9, 5.2 → 24.8, 5.7 → 23.3 | 2,744, 2,729, 3,935 |
| Library, 44,000/s | 12 → 36, 283 → 98, 35 → 94 | 396, 2,271, 641 |

The plot is the first run at 70,000 operations per second.

![The p99 of each second and the migration rate](growth-16.svg)

## A server killed at peak load

`benchmarks/run_experiment.py failover --seconds 6 --workers 1024 -- --no-verify`; latencies cover the 5 to 6 s after the kill.

| | Operations per second before | p99 before → after, ms | p99.9, ms | Longest stall, ms | Throughput 2 to 6 s later |
|---|---|---|---|---|---|
| `baseline`, on a machine like A | 82,173, 82,157, 78,820 | 72 → 117, 80 → 141, 93 → 128 | 1,049, 1,147, 1,081 | 3,080, 3,211, 3,178 | Below 90% |
| hlfs on B; 0, 0 and 4.1 stolen | 156,420, 162,196, 67,906 | 31 → 88, 29 → 69, 71 → 115 | 1,114, 1,065, 1,327 | 1,262, 2,097, 2,097 | 64%, 70%, 70% |

The target of 90% within 3 s is **missed**. One thread then leads two shards, and one processor ends at 100,000 to 115,000 operations
per second of the whole cluster ([failover.md](failover.md)). The shard serves again after about 1.1 s; the longest stall is the wait for the
old leader's directory leases, which end 2 s after its last contact.

## Source trees

`benchmarks/source-tree DIRECTORY SOURCE_TREE` times one process on a source tree. The table gives seconds for 12 servers on
a 32-vCPU AMD EPYC virtual machine, alternating with GlusterFS 10.3 and its metadata caches: the range of three runs and the
ratio of the medians. Boost.Spirit ran at `9a11946` on new clusters, and the Python tree on an earlier build.

| Tree | | `tar -x` | `ls -lR` | `find` | `rm -rf` |
|---|---|---|---|---|---|
| `/usr/include/boost/spirit/home`, 801 entries | hlfs | 2.16-2.38 | 0.19-0.24 | 0.09 | 0.76-0.84 |
| | GlusterFS | 7.13-8.35 | 0.45-0.50 | 0.44-0.51 | 2.25-2.49 |
| | Ratio | 3.4 | 2.3 | 5.1 | 2.97 |
| `/usr/lib/python3.11`, 1,501 entries | hlfs | 4.30-4.82 | 0.19-0.25 | 0.05-0.07 | 1.19-1.31 |
| | GlusterFS | 13.8-14.8 | 0.47-0.62 | 0.43-0.44 | 3.37-3.49 |
| | Ratio | 3.1 | 2.8 | 8.1 | 2.9 |

`ls -lR` and `rm -rf` miss the target of 3 times
GlusterFS. The kernel caches no attributes, so it sends two requests per `stat`, and each removal waits for a replicated log write.
