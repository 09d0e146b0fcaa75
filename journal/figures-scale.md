# Figures of 0.1.0: separate machines and scale

The figures, commands and designs here are those of `5249ced` and earlier. [docs/performance.md](../docs/performance.md) has the current ones.

Measurements on separate machines, with up to 1,000 servers, and with 7.5 million files per shard. Each figure is one run.
[scale.md](scale.md) has the bottlenecks and the runs before their fixes.

## Hardware

Small virtual machines (AMD EPYC, 4 GiB per core, ext4) on shared hosts. Their traffic passes through a user-space tunnel,
which takes more of their CPU than the server does. Their speeds differ by a factor of two or more, and the hosts steal up to
65% of a machine's CPU. Nearly every worker soon needs the slowest machine, so it sets the p99.

| `benchmarks/machine_limits.py` | Idle: 10 pairs, 8 of them with 1 core | During a bulk load of other machines: 20 pairs with 2 cores |
|---|---|---|
| Round trip, p50: median (range) | 1.8 ms (1.0-4.4) | 2.7 ms (1.5-5.5) |
| One TCP stream | 158 MB/s (33-218) | 57 MB/s (22-173) |
| 4 KiB write and `fdatasync`, p50 | 0.40 ms (0.21-0.62) | 0.56 ms (0.34-1.71) |
| Sequential write | 232 MB/s (176-285) | 308 MB/s (184-442) |

## 120 servers grow to 160

160 server machines and 34 client machines with 2 cores each. 3,100 workers offer 20,000 operations per second in an open
loop, 800 of them through four mounts. The archive has 51,360 files of 1-4 MiB, the shared references have that size, and
so has one new file in twenty. Start the servers as in [deploy.md](../docs/operating/deploy.md), then, with the scripts of `5249ced`:

```sh
# On each of 30 clients; create the start files once all are ready, and the stop files after the rebalance.
hlfs bench --json --seed N --threads 2 --clients-per-thread 1 --workers 100 --rate 640 --seconds 3000 --timeout 250 \
  --preload 1700 --preload-size 1M-4M --reference-size 1M-4M --large-share 0.05 --content-cache-mib 256 \
  --ready-file ready --start-file start --stop-file stop >N.json
# On the administrator's machine.
benchmarks/distributed_growth.py grow new-servers.txt --steady-seconds 20 >growth.json
benchmarks/distributed_growth.py summarize growth.json [0-9]*.json >result.json
benchmarks/plot_growth.py result.json growth.svg
```

| Commit `6b69f8c` | Run 1 | Run 2 | Target |
|---|---|---|---|
| p99 before → first 60 s → whole move | 96 → 75 → 70 ms | 55 → 59 → 56 ms | 1.5 times + 1 ms: met |
| The same for mutations | 139 → 110 → 104 ms | 84 → 95 → 89 ms | 1.5 times + 1 ms: met |
| The same for mutations without data transfer | 93 → 62 → 56 ms | 39 → 47 → 40 ms | 8 round trips: **missed** |
| p99 of the worst second of the move | 129 ms | 88 ms | |
| Migration of 36 GB | 97 s; 95% of the files after 52 s | 99.8% of the files after 179 s, when the load stopped | |
| Migration rate | 370 MB/s; 647 MB/s in the middle of the move | 200 MB/s | Half of the bandwidth: **missed** |
| Archived files that moved | 25.1% | 25.4% | 25% ± 1: met |
| Errors, wrong answers on all 34 clients; `fsck` | 0, 0; clean | 0, 0; clean | Met |
| Links during a move; of these, on a third server | 1,604; 1,588 | Not recorded | |
| Refusals of an outdated layout | 4,390 | Not recorded | |

![The p99 of each second and the migration rate in run 1](growth-160.svg)

The latencies are those of the 30 library clients. Compare the first 60 s: most files move then, and the tail dilutes the
whole move's p99. Run 1's 20 s before the join began 14 s after the bulk load of the archive and include two seconds with a
p99 above 250 ms, so run 2, which waited 25 s longer, has the better baseline.

- **Mutation latency** is above 8 round trips before the move already, with a median of 7 ms. The p99 is that of the
  slowest machines.
- **Migration** yields to latency. In the middle of run 1 each new server took 16 MB/s, which is 48 MB/s with its replicas,
  or a third of an idle TCP stream. At the end of run 2, three shards still moved 7 MB/s in total.
- **Balance.** Small directories use four shards each, so files are placed about five at a time. After run 1 the servers'
  bytes had a standard deviation of 10%, and the fullest had 1.34 times the mean, with only 800 files per server. The
  deviation falls with the square root of the file count.

**Every file at 1-4 MiB.** The same machines and commit, without mounts: 600 workers, 1,500 operations per second
(376 MB/s written; the highest possible rate was not searched) and 12,000 archived files. Each client runs
`--workers 20 --rate 50 --preload 400 --file-size 1M-4M`.

| p99 before → during | Mutations | Mutations without data transfer | Migration of 16 GB | Files moved | Errors, wrong answers; `fsck` |
|---|---|---|---|---|---|
| 238 → 238 ms | 319 → 307 ms | 48 → 54 ms | 46 s; 551 MB/s in the middle | 24.8% | 0, 0; clean |

## Faults during the move

`history_tool record` ran on four machines beside the load: one history per machine, and one across all four, checked with
a clock error of 100 ms. In the first run, the fault tests' two mount recorders also ran, each on two mounts,
and all four machines incremented one counter under `flock`.

| | 12 → 16 servers, 2 cores each | 120 → 160 servers, as above |
|---|---|---|
| Commit | `9aa8a34` | `707edeb` with `69a98ba` |
| Power loss | Old and new servers; all 16 at once, twice | An old server and a new one |
| Partitions | Single servers; a client; 5 servers and a client from the rest; one-way, in both directions | 8 servers from the rest |
| Pauses | Old and new servers; mounts for 0.05 to 12 s | A new server; a client and a mount for 22 s, from 17 s after the layout change |
| Other | A machine destroyed, and replaced with an empty disk | |
| Operations checked by the bench | 908,598 | 3.7 million, and 166,000 through mounts |
| Errors, wrong answers of the bench | 0, 0 | 0, 0 |
| Recorded operations | 396,712 through the library and 150,358 through mounts, linearizable | 53,085, linearizable |
| Increments under `flock` | 18,628, none lost or repeated; 2 more failed with `EIO` | |
| Two owners on one mount wait for a lock, and the mount is partitioned as one gets it | At `52180bc`: the write under the expired lock failed with `EIO` on all 31 files ([test](independent-check.md#fifth-check)) | |
| `fsck` | Clean, with content and replicas compared | Clean |

A shorter repetition of the first run at `52180bc` had 2 minutes of faults during the move: power loss of an old server, a new
one and all 16, a partition of 5 servers and a client, and pauses of a server and of mounts. The bench checked 947,234 operations
without an error or a wrong answer. 431,304 library and 349,980 mount operations were linearizable, none of 28,146 increments
under `flock` failed or was lost or repeated, and `fsck` was clean.

Before the second run, the bulk load failed on 6 of the 30 clients: requests to one overloaded server exceeded the bench's
timeout of 60 s. Those clients ran without an archive.

**Failover.** `benchmarks/shard_stalls.py` updates and reads one file on each of 16 shards, beside 2,400 operations per
second and a rebalance, in the first run. The target is 2 s.

| Fault | Longest stall of that server's shard, in two trials |
|---|---|
| Power loss | 1.07 s, 1.16 s |
| Partition | 1.02 s, 1.16 s |
| Pause | 1.14 s, 1.15 s |
| The 14 other shards, in three probes with two faults each | 14-209, 13-115 and 18-33 ms; in 10 s without faults, all 16 had 12-190 ms |

## Peak throughput

A closed loop of the pipeline mix with 4 KiB files, 85 workers per server, 2 cores per machine and one client machine per
4-5 servers. Messages are those that servers receive, from `hlfs events`; the replies to the clients come on top.

| Servers | Commit | Operations per second | Per server | Messages per operation |
|---|---|---|---|---|
| 12 | `8274295` | 32,400, 29,700, 35,300 | 2,710 | 2.8 |
| 120 | `4bdd963` | 205,800, 212,200, 210,400 | 1,750 | 3.2 |
| 160 | `6b69f8c` | 277,000 | 1,730 | 3.2 |

**This misses the target:** a server at 160 does 64% of the work of one at 12, not 80%. The 12 servers ran an earlier commit,
on which 120 reached 195,000, or 60%. A small directory involves [four shards](grants.md#narrow-layouts) at any size, so
messages per operation rise by only 14%. The machines are bound by CPU; the likely cause of the
rest, which was not measured, is fewer messages per packet. At 20,000 operations per second, with little batching, 120
servers receive 6.3 messages per operation, and mutations have a p50 of 8 ms and a p99 of 33-40 ms.

## 750 servers grow to 1,000

Files have 4 KiB, or 64 bytes in the simulator. These commits have no narrow layouts.

| | Simulator | 144 machines with 2 cores and 7 servers each | One machine with 32 cores |
|---|---|---|---|
| Commit | `d547c60` | `707edeb` before a rebase | `707edeb` with `69a98ba` |
| Workers; operations per second | 10,000; 200,000 | 10,020; 30,000 | 1,000; 1,000 |
| p99 before → during | 4.5 → 5.1 ms | 158 → 14,287 ms | Timeouts |
| Rebalance | Under 2 s | 54 s, 1,744 files/s | Over 60 s |
| Files moved | 24.6% | 24.9% | 25.0% |
| Errors, wrong answers | 0, 0 | 0, 0 | **535** (and 56,577 unissued), 0 |
| `fsck` | Clean | Clean, in 16 s | Clean |
| `hlfs status` (target 1 s) | | 0.84-0.93 s | 0.72 s |
| Idle server, CPU (target 1%) | | 1.0-1.1% | Median 0.56%, at most 0.97% |
| Idle server, memory (target 64 MB) | | 105-114 MiB, with 2,000 connections | 38 MiB when new, 66 MiB after the load. Four servers of a later build [had 45-57](socket-thread.md#memory-of-an-idle-server) |

The simulator's run is `simulated_growth` with its defaults, and takes 48 minutes and 15 GB. It models delays of 50-500 µs
per message and no CPU time, so it shows only that the protocol has no wait that grows with the cluster.

**The real runs miss the targets.** No real run reached 200,000 operations per second. The 144 machines were at 82% of their
CPU before the join, so the move overloaded them and a backlog built up; leave headroom. The single machine reached a load
average of 1,476, shards lost their leaders, and operations exceeded their timeout of 60 s.

| `--workload small-directories`, p50 | `mkdir` | Listing | `rmdir` |
|---|---|---|---|
| 12 servers, each on 4 cores | 7.4 ms | 7.0 ms | 12.8 ms |
| 1,000 servers on the 144 machines | 16.4 ms | 7.1 ms | 15.1 ms |
| Ratio (target 1.3) | **2.2** | 1.0 | 1.2 |

At 1,000 servers nearly every `mkdir` first needs a grant in its parent, which is a second round of log writes. The new
client also opened its 1,000 connections within this run of 12 s.

## 7.5 million files per shard

Three servers with 4 cores each, so each stores 22.5 million empty files. The load took 674 s:

```sh
hlfs bench --workload create --file-size 0 --operations 22530000 --no-verify --seconds 3000 --workers 1536 --threads 3
```

| | Measured | Target |
|---|---|---|
| Pipeline mix at 1,000 operations per second, p50 and p99 | Empty: 5.6 and 26.9 ms. Full: 3.9 and 16.1 ms | At most 1.5 times |
| Peak memory of a server | 0.92 GB during the load, 1.16 GB during `fsck` and the rebalance; 1.34 GB on the new server | 2 GB |
| Start of all servers after `kill -9`, until every shard has a leader | 1.1 s, with a warm page cache | 10 s |
| `fsck` | 123 s and 252 MB; clean | Bounded memory |
| Disk per file and replica, with the log | 93 bytes | |
| Rebalance to four servers, without load | 1.6 of 5.6 million files in 529 s, when it was stopped: 1,600 files/s beside the handoffs, later 4,100 | |

The mix uses its own new files, so it does not measure reads of cold rows. The gain of the full cluster is noise.

## Extrapolation: 900 million files and 2 PB

**Not measured.** Growing from 120 to 160 servers moves 225 million files and 500 TB. Each new server receives 5.6 million
files and 12.5 TB, or 37.5 TB with its replicas of other shards.

| Limit | Basis | Result |
|---|---|---|
| Metadata | 93 bytes per empty file, 22.5 million replicas per server | 2.1 GB per server, plus extents and longer names |
| Files | 3,000 per second and new server, without load | About half an hour |
| Bytes, on these machines under the load above | 16 MB/s per new server, or 5-9 with the tail | 9 days, or 16-29 |
| Bytes, to finish in a day | 145 MB/s per new server | 435 MB/s into each new server and its disk |

Bytes decide. The last rate is about three times the network of these machines, and hlfs has not been measured at it.
