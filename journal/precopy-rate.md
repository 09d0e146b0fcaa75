# The rate of a precopy

## Problem

On machines with 2 cores, a new server receives 17 MB/s of files. Its processors are the limit, and the last sixth of one precopy took 25 of 83 s
([precopy](precopy.md#results)).

## Profile and roofline

`perf record` of the three new servers of a growth from 9 to 12, during the 6 s in which they stored about 2.8 GB. They used 8.4 s, or 3 s per stored GB.

| Work | Share |
|---|---|
| TLS, nearly all AES-GCM | 23% |
| `send` and `recv`, with the receiver's softirq | 19% |
| The server's own code | 11% |
| Copies | 11% |
| Opening, writing and syncing files | 6% |
| `epoll_pwait2` | 6% |
| Page faults and `madvise` | 5% |
| Checksums | 5% |

The profile is flat. A new server encrypts or decrypts 5 bytes for every 3 that it stores. TLS and the sockets alone cost 1.3 s per GB, so
the removal of all other work would gain a factor of 2.3, and no single item is worth more than a tenth.

## Changes

The machine was too busy to rank them by time: one binary took 7.8, 9.0 and 17.1 s. So the times are from the simulator, which has no cost of processors.
There, 9 servers with 8 shards each grow to 12, with a round trip of 2.5 ms. Lists are seeds 1 to 3. The CPU times and faults are from real processes:
an idle growth from 3 to 6 servers that moves 1.2 GB in files of 1-4 MiB, in three alternating runs. Each column adds one change to the previous one.

| | Before | Shared transit limit | Larger segments | Mapped buffers |
|---|---|---|---|---|
| 8 files of 160 MB; links of 240 MB/s, disk jobs of 20-40 ms: precopy, s | 7.3, 4.0, 6.9 | 3.9, 2.3, 3.2 | 3.3, 2.2, 3.3 | |
| 800 files of 2.5 MB; links of 120 MB/s, disk jobs of 4-8 ms: precopy, s (the links allow 4.2) | 5.2, 5.1, 5.1 | 5.2, 5.2, 5.3 | 5.3, 5.4, 5.3 | |
| The same: segments per moved MB | 26, 26, 26 | 26, 27, 27 | 16, 16, 16 | |
| CPU time of the new servers, s per stored GB | 3.24, 3.04, 3.08 | 3.24, 3.72, 3.25 | 3.17, 2.85, 3.07 | 3.56, 3.14, 3.17 |
| Their page faults per stored MB | 36, 37, 61 | 52, 73, 52 | 45, 62, 46 | 33, 39, 39 |

**Shared transit limit, adopted.** Each of 8 shards had 8 MiB in transit, also when it was the only one with work. A large file is on one shard and goes to one
shard, so it travelled two blocks at a time. `TransitLimiter` divides the 32 MiB of a server among the shards that are transferring. That halves the time
of few large files, and gains nothing while the links are full. The CPU time may be up to a tenth higher, which these runs cannot separate from noise.

**Larger segments, not adopted** (`57cc6fd`). A source sends its window of 512 KiB in 8 segments, each with an acknowledgment, and then sent 2. The queue on its link has the same bound.
The new servers handled 39% fewer segments. Their CPU time was lower in all three runs, but no lower than before both changes, and the p99 below may have risen.

**Mapped buffers, not adopted** (`375631c`). jemalloc 5.3 purges a coalesced free range of 8 MiB at once, so the buffer of each blob is faulted in again.
A threshold of 64 MiB for the main thread's arena removed a quarter of the faults and no measurable time, and needs an undocumented `mallctl`.

On [separate machines](background-scheduler.md#separate-machines) the three changes were timed only together, with files of 1-4 MiB. They showed no gain over the scheduler
alone, and a higher p99 than its one run. Which of them caused that, if any, is unknown. The shared transit limit stays for the large files.

## Not built

- **Each holder fetches from the source.** A new server would handle 3 bytes instead of 5, which saves about a quarter of its time. The old servers would read and send
  three times as much, and they serve the clients, whose p99 in a precopy is already 1.5 times the steady one.
- **Fewer log entries for a small file.** A moved file of 4 KiB costs the old and the new servers 0.5 ms each (one idle run with 20,000 files). Scans take 8% of that,
  flushes 7%, and `apply_entries` 3%. So merging the two entries of a staging or of a repair would gain a few percent.
