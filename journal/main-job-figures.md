# The main job on separate machines

Figures of the [workflow benchmark](workflow-benchmark.md) at `c569fb4`, beside those of `5249ced`. Every run is listed.
**No run of `c569fb4` had an error or a wrong answer**, and each passed its final checks. One run of the large profile was overloaded.

## Method

The machines and commands are those of [workflow-benchmark.md](workflow-benchmark.md): virtual machines with 2 cores, whose speeds differ
by a factor of two, and whose traffic passes through a tunnel on those cores. Each old server's machine also has a mount and 25 workers, which offer
167 calls per second. All options of hlfs are the defaults. `c569fb4` was built **without LTO**, `5249ced` with it. The smaller clusters ran at the
same time as the one of 160, on other virtual machines. The link's rate of 244 MB/s and the growth of `5249ced` were not measured again.

A run's number is its `--seed`. Latencies count from the scheduled start. A round trip is the median echo of the same window.
A miss is a quantile that falls on calls that were never issued.

## Targets

| Target | Result | |
|---|---|---|
| In every 30 s of 120 → 160, a mutation p50 of 4 round trips and a p99 of 12 | 5.4-5.9 and 44-59 | Missed |
| At most 1.25 times the steady p99 | 1.85 and 1.89; run 2 has no usable steady value | Missed |
| No metadata p99 above 25 round trips; an overall p99.9 of 50 | 74-87; 107-637 | Missed |
| Each new server receives 70% of its link's rate | 23-27% at the slowest | Missed |
| The last 5% of the bytes take 15% of the time | 25-30% | Missed |
| The ETA is within 25% once a fifth has moved | 11-22% too short at a fifth, but up to 51% later | Missed |
| At most 3.3 network bytes per byte that is renamed within its directory | 2.94 [at `fdf0120`](#earlier-runs), not repeated | Met in small directories |
| With two slow servers, 1.5 times the healthy p99 after 10 s | 4.5 and 2.0 with 15 servers, 2.2 with 45 | Missed |
| The status names both | After 7-10 s | Met |
| 1.5 times the p99 in a rolling restart | At most 1.24, with 12 servers | Met |
| 1.5 times the p99 in a rebuild | 1.82, 1.40, 1.22 | Missed in one run of three |
| At least 16 servers rebuild a lost one | 24 replicas, at about as many destinations | Met |
| The rebuild is 5 times as fast as at `5249ced` | 2.6-3.2 times | Missed |
| A server or a mount uses 15% of a core at 170 calls per second | 20-21%; 16% | Missed |
| The large profile at a third of the links | The cores saturate at 27% | Missed |
| 750 → 1,000 servers with 10,000 workers at 200,000 calls per second, without an error | No error, but at 20,000, and the load ended before the names moved | Not shown |
| No election from that load, and 1.5 times the steady p99 | 101 leader timeouts; 1.75 | Missed |

## 120 → 160, mixed sizes, 20,000 calls per second

`--preload-mb 2600`, on the same machines. Each move transferred 83 GB in 52,000-53,000 files, and finished.

| | `5249ced` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Completed calls/s, steady → growth | 5,010 → 2,979 | 20,059 → 20,033 | 19,957 → 20,041 | 20,021 → 20,053 |
| Mutation p50 / p99, steady, ms | 118,000 / miss | 11.8 / 67 | 11.5 / **2,785** | 11.8 / 63 |
| Mutation p50 / p99, growth, ms | miss | 14.2 / 102 | 13.2 / 102 | 14.1 / 98 |
| The same in round trips | miss | 5.1 / 37 | 5.3 / 41 | 5.2 / 37 |
| Echo p50 / p99, steady, ms | | 2.46 / 13 | 2.27 / 16 | 2.43 / 11 |
| Echo p50 / p99, growth, with the busy new machines, ms | 2.56 / 18 | 2.78 / 27 | 2.50 / 28 | 2.69 / 27 |
| p99 of create, unlink, link, growth, ms | miss | 60, 95, 156 | 58, 95, 154 | 60, 90, 150 |
| Leader timeouts | | 0 | 8 | 0 |
| **The worst 30 s for each figure** | | | | |
| Mutation p99, ms (times the steady one) | miss | 123 (1.85) | 133 | 118 (1.89) |
| Mutation p50 / p99, round trips | miss | 5.4 / 44 | 5.9 / 59 | 5.7 / 50 |
| Worst metadata p99 (link); overall p99.9, round trips | miss | 74; 107 | 87; 637 | 74; 109 |
| **The move** | | | | |
| Duration (until the end of the precopy), s | 1% left at 151 | 127 (101) | 118 (92) | 125 (98) |
| Files per new server, MB/s | 13.3 | 16.3 | 17.7 | 16.8 |
| Received per new server, mean (lowest), MB/s | 61 (43) | 72 (61) | 76 (66) | 67 (57) |
| Time for the last 5% of the bytes | | 29% | 30% | 25% |
| ETA error at a fifth; the worst until four fifths | | -11%; -50% | -21%; -49% | -22%; -51% |
| **Cost** | | | | |
| Network bytes per written byte, steady, with reads | 6.47 | 3.81 | 3.81 | 3.79 |
| Server; mount, steady, mean % of a core | 17.6; 7.7, at a quarter of the load | 20.2; 15.9 | 20.0; 15.9 | 21.0; 16.0 |
| Highest peak memory of a server; of a mount, MB | 1,042; 236 | 473; 226 | 478; 228 | 477; 227 |

**Run 2 had a slow machine** from 17 s before the join until 4 s after it. Its stolen time rose from 1% to 29%, and it was never idle. Its server measured
1.5 s per reply and 0.37 s per sync, and began to transfer its leaderships after 7 s. That explains the steady p99 and the first window's p99.9 (139 round trips in the worst
later one), and probably the leader timeouts, whose times were not recorded. In the 12 s before, the p99 was 94 ms.

### The limits

- **The cores.** `perf record -a` ran for 8 s on one of 45 machines, at the same load. It was 52% idle. The server and the mount took 22% of the samples (the kernel 10,
  their own code 8, TLS 2), the tunnel 13%, kernel workers 9%, and the load 2.5%. So the tunnel and the kernel workers cost as much as hlfs.
- **The tail.** A mutation has three or more round trips in sequence, and the steady p99 of a single echo is already 4.5-7 times its median.
  A `stat` has a p99 of 42-45 ms without a growth, which is 17-18 round trips. No profile separates the waits for a core from those in hlfs.
- **The most linked reference.** The steady p99 of a link is 74-85 ms with 48 servers (135 in one run) and 89-96 with 120, twice that of a create.
  A quarter of the links to references go to one file, whatever the cluster's size.
- **The growth's p99** is about 1.5 times the steady one throughout the precopy. In the worst 5 s around the publication of the table it is 200-270 ms.
- **The rate.** During the precopy a new machine is 68% busy, and another 14% is stolen. [precopy.md](precopy.md#the-delay-is-real) has its profile.
- **The last 5% and the ETA.** The handoffs and moves after the precopy take 26-27 s and transfer almost nothing, against 12-19 s in smaller clusters.
  The precopy also slows down when few sources are left. The ETA foresees neither, so between a fifth and four fifths of the bytes it is 10-30 s too short.

## 752 → 1,000 servers

One run, on 188 → 250 of the same machines with four servers each, because few machines were available. `--workers 54 --rate 107 --preload-mb 1450` gives
10,152 workers and 20,100 calls per second. The machines were then 57% busy, so 200,000 calls per second need several times the cores.

| Window | Completed calls/s | Echo p50 / p99, ms | Mutation p50 / p99, ms | p99 / steady |
|---|---|---|---|---|
| Steady, 20 s | 20,166 | 2.6 / 17 | 14.2 / 99 | |
| The join and the precopy, 133 s | 20,136 | 3.1 / 38 | 18.2 / 174 | 1.75 |
| Its first 30 s, the worst | 20,148 | 4.0 / 45 | 23.8 / 266 | 2.68 |

A server used 7.5% of a core in the steady state and at most 401 MB, and a mount 13% and 263 MB.

| Seconds after the join | Event |
|---|---|
| 112 | The precopy of 74 GB has finished. The map's leader polls only 32 idle servers per second, which probably explains the wait that follows |
| 135 | The load ends, because `--move-seconds` was 130. There has been no leader timeout. The table is published at about the same time |
| 144 | 99,653 of 103,712 files have moved |
| 148-221 | The final checks run, and pass |
| 190 | The rebalance is idle |

**The clients' latency while the names move was therefore not measured, and is probably much worse.** Without clients nothing throttled the moves, and they saturated the
new machines (75% busy and 21% stolen). Each new server also opens connections to most old ones then. The status showed moves that had timed out, and there were
**101 leader timeouts** between the end of the load and the end of the checks. The cluster recovered without help. Over the whole run, servers considered themselves slow 33 times.

Two rehearsals ran at `c59ac14`, also without an error. 60 → 80 servers on 8 machines with 8 cores, at 4,000 calls per second, had a mutation p99 of 83 → 106 ms and no leader timeout,
and finished in 62 s. A rebuild with 8 servers took 30 s, with a p99 of 29 → 69 ms.

## A rebuild with 48 servers

Each mount first wrote 256 directories with one file of 4 MiB, and `--preload-mb 100`: 17,000 directories and 64 GB in all, so a server stores 4 GB.
Server 4 was killed, and declared lost with `hlfs cluster recover` about 9 s later. The rebuild lasts from then until `REPLICA_EXCLUDED` leaves the status, or
`REPLICA_MOVING` for `5249ced`. That commit ran second, on the same machines, with `--no-directory-renames` because it cannot sustain them.
fsck found no violation after any run.

| | `5249ced` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Rebuild, s | 59.4 | 18.7 | 20.9 | 22.8 |
| Until the rebalance is idle too, s | 60 | 30 | 38 | 32 |
| Rebuilt replicas | 3 | 24 | 24 | 24 |
| Machines that received; sent at least 40% of the busiest one's additional bytes | 3; 3 | 25; 27 | 25; 21 | 23; 35 |
| Additional bytes of the busiest receiver; sender, MB | 1,467; 2,874 | 300; 337 | 287; 328 | 359; 303 |
| Mutation p99, steady → rebuild, ms | 81 → 852 | 51 → 93 | 58 → 82 | 92 → 113 |
| p99 of all calls, ms | 72 → 737 | 44 → 72 | 49 → 68 | 68 → 85 |

The machine counts are approximate, because the clients' traffic varies and the moves of the lost server's files overlap the rebuild.
A destination receives at most about 16 MB/s more than before, and the machines are 56% busy. So the likely limit is the
[link scheduler's window](precopy.md#segments), and not the hardware. A larger one would raise the p99, which is at its limit already.

## Slow servers

For a minute, one machine delayed all that it sent by 100 ms, and another's disk was limited to 100 operations per second. These two had no mount.

| Run | Servers | Both named after, s | Mutation p99, healthy, ms | First 10 s | Next 45 s | p99 of all calls, healthy → next 45 s |
|---|---|---|---|---|---|---|
| 1 | 15 | 7 | 40 | 1,130 | 180 | 37 → 112 |
| 2 | 15 | 7 | 110 | 1,114 | 221 | 87 → 147 |
| 3 | 45 | 10 | 56 | 541 | 124 | 49 → 92 |

Reads avoid both servers: at most 0.3% of the `stat` calls took over 100 ms in runs 1 and 3. But 3.2-3.6% of the mutations did in run 1, and 1.1-1.8% in run 3.
That fits [the shards that contain both servers](slow-servers.md#limits), whose every majority is slow. Their expected share is 2.9% with 15 servers and 0.3% with 45; 2.9-3.4%
and 0.3-0.7% of the creates were slow, and a link or a `mkdir` involves several shards. The replica sets were not recorded. With 160 servers, a quarter of all
pairs share a shard, which is then 0.08% of the shards; that size was not measured.

## Twelve servers

| `--preload-mb 100` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Rolling restart**, one server every 5 s: mutation p99, steady → restarts, ms | 44 → 44 | 45 → 55 | 89 → 83 |
| Its worst 30 s / steady | 1.00 | 1.24 | 1.09 |
| One mount for 25 workers, before those restarts: mutation p50, ms; % of a core | 10.5; 16 | 10.9; 15 | 11.4; 16 |
| **A mount for each worker**: mutation p50 / p99, ms | 27 / 410 | 22 / 256 | Not run |
| Echo p50 / p99, ms | 3.5 / 34 | 2.9 / 25 | |
| All mounts of a machine, % of a core | 41 | 39 | |

With 25 mounts the machines are 66-67% busy instead of 45-48%, and the bare echo's p99 doubles, which points to the two cores.

**`--sizes large`**, 12 → 16 with `--preload-mb 600`. Both moves were cut off after 121 s, after their precopy.

| Run | Calls/s: offered; completed, steady → growth | Sent per machine, steady, MB/s | Busy + stolen | Mutation p50 / p99, steady → growth, ms | Received per new server, MB/s |
|---|---|---|---|---|---|
| 1 | 2,400; 2,047 → 2,165 | 66 | 73% + 17% | 2,490 / 61,000 → 9,830 / miss | 62 |
| 2 | 1,440; 1,429 → 1,447 | 45 | 64% + 9% | 40 / 2,851 → 42 / 614 | 57 |

Run 1 would have filled a third of the links. It saturated the cores before the join, and left 40,934 calls unissued, without a leader timeout.
Run 2 is still near that limit: its echo has a p99 of 45 ms. In each run, servers considered themselves slow five times and transferred their leaderships.
Whether that helps or harms when all servers are busy was not examined.

## Earlier runs

These had one shard per server and no precopy, and none had an error or a wrong answer. [precopy.md](precopy.md) has the runs between them and `c569fb4`.

| Commit and run | Mutation p50 / p99, steady → growth, ms | MB/s per new server: files, received | Move |
|---|---|---|---|
| `fdf0120`, 120 → 160, run 1 | 16.1 / 114 → 16.6 / 108 | 7.5, 28 | 8% left at 242 s |
| Run 2 | 15.2 / 80 → 16.3 / 86 | 7.5, 28 | 9% left at 241 s |
| Run 3 | 16.6 / 75 → 16.6 / 86 | 7.3, 27 | 12% left at 242 s |
| `cbf9141`, 36 → 48, `--preload-mb 1500` | 13.7 / 47 → 15.9 / 57 | 10.9, 38 | 1.5% left at 102 s |
| `fdf0120`, 36 → 48, `--preload-mb 1000` | 14.7 / 51 → 16.1 / 58 | 5.5, 22 | 152 s |
| `fdf0120`, 36 → 48, `--sizes large --rate 85` | 21.8 / 130 → 21.0 / 93 | 6.0, 40 | 32% left at 241 s |

At 120 → 160, the worst 30 s of `fdf0120` had a p99 of 147-160 ms, a server and a mount each used 19% of a core, and a server at most 217 MB.
So the move has become 2.3 times as fast and the medians and the worst window are lower, but **the p99 of the whole growth is no better, and a server needs twice the memory**.

| Also at `fdf0120` | Result |
|---|---|
| Two slow servers of 36: mutation p99, healthy, in the first 11 s, and afterwards, without the delayed machine's mount | 53, 426, 57 ms. With one shard per server, two servers rarely share one |
| Network bytes per written byte with 11 servers, `--sizes large --rate 40 --no-reads --temporary-names same-directory`. One upload in 11 is local | 2.94, 2.94, 2.94; `5249ced` on one machine: 5.78, 6.09, 5.58 |
| The same with `other-directory`, a subdirectory of the task | 3.00, 2.97; `5249ced`: 5.91, 5.91, 5.56 |
| Mutation p99 with 11 servers: one mount for 25 workers; a mount for each | 63, 36 ms; 360, 745 ms |

The network figures hold for a task's few files. A directory of 400 files costs 5.5, and a rename between unrelated directories still moves the file
([small-directories.md](small-directories.md)).
