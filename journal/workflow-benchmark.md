# The workflow benchmark

## Problem

`hlfs bench` uses the client library, counts a whole file's creation as one operation, and renames no directory. The main job
has mounts, files of megabytes, and results that are published by a directory rename. [docs/internals/benchmarks.md](../docs/internals/benchmarks.md)
describes the benchmark for it. This entry has its design, the limits of the test machines, and the figures of `5249ced`.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| Arrivals | A Poisson process for each worker, whose calls are serial | One queue that any idle worker serves: a stuck call would delay nothing, and the mix would shift to the fast calls |
| Types of unissued calls | A task is planned as a queue of calls, so a miss has a type | A miss in every class, as in `hlfs bench`: the counts by type would be wrong |
| Saturation | The time of the system call alone is recorded too | From the scheduled start, every type has the same latency of seconds. The calls alone name the two slow ones |
| `close` and `fsync` | Mutations if they flush at most 16 KiB, otherwise data | Always data: a design could defer a create to `close` and look faster. Always mutations: 4 MiB take 28 round trips on one stream |
| Content | A random range of one 8 MiB buffer | Generating or hashing bytes takes the cores of the server and the mount. The generator uses 4% of a core at 167 calls per second, its time in the kernel included |
| Start | Each worker gets old results and a random point of a task | A task takes 25 s and a cycle of deletes 100 s, so workers that start together stay in phase for minutes |
| Barriers | Files on the mounts | A protocol between generators needs addresses, and adds nothing |
| Echo | C++ | The targets are multiples of it, so an interpreter's overhead would loosen them |

Only the chosen designs were built.

### Mistakes

- The first version called `fstat` after the writes. hlfs flushes there, so on one machine `fstat` had the worst p99 of all
  metadata calls, 291 ms, and `close` of a large file took 0.14 ms. `fstat` now precedes the writes.
- **The runs below were sized for links of about 90 MB/s**, the mean of four single streams. That is not the link's rate: see
  the next table. Their preload moves in 60 s at 97 MB/s, but in 29 s at the disks' 205 MB/s. The large profile's three copies
  are 29 MB/s per server: half of a stream, and an eighth of what four senders deliver.
- A link limit on one machine is a FIFO queue (`tbf`), because the test kernel has no `fq_codel`.

## Limits of the machines

Virtual machines with 2 cores (AMD EPYC), 8 GiB and ext4, on shared hosts. Their traffic passes through a user-space tunnel on
their own cores, with an MTU of 60,000. Their speeds differ by a factor of two or more, and up to half of one machine's CPU time was stolen.

| `machine_limits.py`, idle, all at once | Median | Range |
|---|---|---|
| Round trip of 97 pairs, p50 | 2.43 ms | 1.27-5.54 |
| Round trip, p99 | 5.7 ms | 2.4-19.6 |
| One TCP stream | 61 MB/s | 26-234 |
| Received from four senders, 39 machines | 244 MB/s | 144-322 |
| Received from eight senders, 17 machines | 295 MB/s | 235-368 |
| Sequential write | 205 MB/s | 144-323 |
| 4 KiB write and `fdatasync`, p50 | 0.31 ms | 0.16-1.02 |

## Roofline

**Median.** A mutation through a mount needs the kernel's lookup, the request and the replication: 3 round trips and a sync,
or 3.1. A link or rename looks up two names, and on two shards its transaction has 4 round trips: 6. Half of the mutations are
creates and unlinks and a tenth are small flushes, so a median of 4 requires those to stay on one shard.

**Tail.** Under load the echo's own p99 is 4 to 13 times its median. The sum of three independent echoes, drawn from the
measured histogram, estimates a mutation that costs nothing else:

| 36 → 48 | Echo p50 / p99, ms | p99 of three echoes |
|---|---|---|
| Mixed without directory renames, steady | 2.66 / 17.4 | 32 ms, 12 round trips |
| The same during the growth | 2.46 / 24.3 | 44 ms, 18 round trips |
| Large, during the growth, run 1 | 2.88 / 32.0 | 59 ms, 20 round trips |

So a p99 of 12 round trips needs more than fewer messages: the load must lengthen the echo less. The candidates are CPU
contention with the tunnel (the machines were 48-74% busy during that growth) and queues behind bulk bytes. These runs do not separate them.

**Migration.** A new server stores three replicas' bytes for each byte that it comes to own. The disk's 205 MB/s therefore
allow 68 MB/s of files, from at least four sources; the slowest disk allows 48.

**Network.** Three copies cost 3 bytes per written byte. The mixed profile writes 1.8 MB/s per machine.

## `5249ced` on separate machines

Each old server's machine also has a mount and 25 workers, which offer 167 calls per second (85 with `--sizes large`) after
`--preload-mb 2600`. The steady window is 30 s, after 15 s of warm-up. **No move finished: each was cut off**, so these runs have no tail
and no ETA error. No run had an error or a wrong answer. Up to four clusters of 48 ran at a time.

| Run | Completed calls/s, steady → growth | Mutation p50 / p99, steady | Mutation p99, first 30 s of the growth | Unissued in the growth | Directory renames/s | Echo p50 / p99 in the growth, ms | MB/s per new server: files, received |
|---|---|---|---|---|---|---|---|
| 120 → 160, mixed, 20,000/s | 5,010 → 2,979 | 118 s / miss | miss | 99% | 25 → 19 | 2.56 / 17.7 | 13.3, 61 |
| 36 → 48, mixed, 6,000/s: 1 | 4,708 → 3,405 | 3.8 / 37 s | 78 s | 49% | 27 → 21 | 2.40 / 18.9 | 16.8, 62 |
| 2 | 4,306 → 3,352 | 7.9 / 46 s | 84 s | 52% | 25 → 21 | 2.27 / 18.9 | 16.2, 57 |
| 3 | 4,396 → 3,142 | 6.6 / 51 s | 92 s | 55% | 27 → 19 | 2.43 / 17.4 | 16.1, 58 |
| 36 → 48, large, 3,060/s: 1 | 2,302 → 2,362 | 0.09 / 35 s | 58 s | 28% | 13 → 12 | 2.88 / 32.0 | 15.6, 73 |
| 2 | 2,317 → 2,171 | 0.11 / 39 s | 67 s | 34% | 12 → 11 | 2.62 / 33.8 | 18.3, 84 |
| 3 | 2,445 → 2,410 | 0.07 / 32 s | 48 s | 25% | 15 → 13 | 3.10 / 31.7 | 15.9, 74 |
| 36 → 48, mixed, no directory renames | 6,007 → 6,005 | 16.4 / 106 ms | 133 ms | 0 | | 2.46 / 24.3 | 15.3, 56 |

The moves at 48 servers were cut off after 120 s, with 0.1-2% of the bytes left in the mixed profile and 11-27% in the large one.
The only run at 160 was cut off after 151 s, with 1% left. Its slowest new server received 43 MB/s. The moved bytes also
include new files that a rename had misplaced.

**Directory renames saturate every run that has them**, so the backlog grows, and the latencies depend on the run's length.
In the mixed runs at 48 servers, the steady median of the call alone is 5.9-7.0 s for a directory rename, and 4.2-5.6 s for a file rename
between directories, which waits for the same lock in the kernel. A rename within a directory takes 15 ms.
At 160 servers a directory rename takes 29 s.

Without directory renames the load is sustained, and the next bottlenecks show. In round trips, during the growth:

| | Mutations | create | unlink | rename | rename_between | rmdir | link | stat | fstat | close_large |
|---|---|---|---|---|---|---|---|---|---|---|
| p50 | 7.5 | 6.1 | 6.9 | 9.0 | 10.4 | 11.4 | 12.9 | 2.6 | 1.4 | 17.5 |
| p99 | 63 | 41 | 54 | 106 | 105 | 68 | 75 | 44 | 26 | 219 |

- The worst window's p99 is 70 round trips, 1.64 times the steady one. The overall p99.9 is 153.
- **A rename's p99 includes the `close` before it.** The call alone has 122 ms, and 262 ms from its scheduled start. So a
  limit on every metadata type is also a limit on the tail of large writes.
- A server uses 35% of a core and a mount 23%, at 167 calls per second in the steady state.
- The network carries 6.2 bytes per written byte in the steady state. Reads explain at most 0.5.
- The move reaches 23% of the disks' limit.

## `5249ced` on one machine

`workflow_growth.py` on 32 cores that other work shared, at load averages of 30-75. The latencies say little; the counts hold.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Network bytes per written byte, renames within a directory (9 servers, 120 calls/s, 40 s) | 5.78 | 6.09 | 5.58 |
| The same, renames between directories | 5.91 | 5.91 | 5.56 |
| Default growth, 9 → 12 on 500 Mbit/s: duration | 33 s | 33 s | 54 s |
| Lowest share of a new server's link | 50% | 46% | 31% |
| Time of the last 5% of the bytes | 30% | 24% | 22% |
| ETA error at 20% | -85% | -81% | -66% |
| 25 workers on one mount, 167 calls/s: mutation p50 / p99, ms | 5.4 / 38 | 8.3 / 37 | 7.8 / 44 |
| The same with a mount for each worker, alternating | 10.5 / 42 | 10.2 / 37 | 7.9 / 42 |

GlusterFS 10.3 runs the benchmark too. In one run with 6 bricks, 2 mounts and 160 calls per second, its steady window had no miss.
While it grew to 9 bricks it returned 7 errors (`ESTALE`) and 3 wrong answers: two listings with duplicates, and `ENOTEMPTY` for an emptied directory.
