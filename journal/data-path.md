# The data path

32 virtual cores, one virtio disk with ext4, 12 servers. Other work shared the machine, at a load average of 30 to 50, so
each figure here is one run unless several are listed. [performance-data.md](../docs/performance-data.md) has the
repeated runs.

## Roofline

| Per user byte | Write | Read |
|---|---|---|
| Network transfers | 3: client to leader, leader to two followers | 1 |
| AES-GCM passes, at 2.3-3.0 GB/s per core | 6 | 2 |
| CRC32C passes | 13: 6 for frames, 1 for the reference, 2 on each replica | 3 |
| Copies outside the cipher | about 21: 6 for each transfer, 1 on each replica | about 7 |
| Bytes written to the disk | 3 | 0 |

At 238 MB/s the servers used 2.7 of 32 cores, with a flat profile. Writes are therefore bound by the disk, and no copy was
worth removing. Reads from the page cache reached 5,051 MB/s before any change, five times GlusterFS's rate. Reads from
followers were not built: with many files the leaders already spread the load over all servers.

## What the disk charges for

A test program imitated the blob store: files of 2.5 MiB with `O_DIRECT`, beside a thread that writes and syncs 4 KiB.

| Threads | Bytes per call | Calls in progress | Other | MB/s | Sync p50, ms |
|---|---|---|---|---|---|
| 0 | | | | | 0.5 |
| 32 | whole file | 32 | | 653, 794 | 112, 98 |
| 32 | whole file | 32 | huge pages | 1,498 | 49 |
| 48 | 256 KiB | 12 | | 684 | 12.6 |
| 48 | 256 KiB | 12 | rename, directory sync | 600 | 15.2 |
| 48 | 256 KiB | 12 | rename, directory sync, `fallocate` | 722 | 13.3 |
| 48 | 256 KiB | 12 | rename, directory sync, huge pages | 1,138 | 8.6 |
| 48 | 256 KiB | 4 | rename, directory sync | 573 | 4.7 |
| 48 | 1 MiB | 2 | rename, directory sync, huge pages | 1,079 | 3.8 |

- A buffer in a huge page nearly doubles the rate. The likely cause is that it is one DMA segment instead of one per
  4 KiB. `disk_limit.py` now measures this method too, which raised the limit for three copies from 384 to about 500 MB/s.
- A sync waits in proportion to the bytes in progress. The first throttle allowed one write per server, and only within
  5 ms of a log write. With 12 servers on one disk, a create beside bulk writes took 47 ms.
- A long queue has the higher bandwidth, because concurrent cache flushes are merged: 100 per second instead of 900.

## Pacing

A lock shared by the servers of a disk would let a paused server block the others. Instead each server treats the latency
of its own chunks as a congestion signal. The table shows 64 writers of 1-4 MiB files alone, and then beside 2,000 creates
of 4 KiB per second. All rows but the first use a huge page.

| Design | Alone, MB/s | Beside creates, MB/s | Create p50 / p99, ms |
|---|---|---|---|
| One write of 256 KiB per server | 246 | 227 | 47 / 124 |
| Rate-based: interval = gain × (latency − 2 × minimum latency), gain 1 | 437 | 419 | 23 / 58 |
| Gain 2 | 348 | 371 | 8.4 / 83 |
| Gain 2, chunks of 1 MiB instead of 512 KiB | 361 | 312 | 12 / 68 |
| Gain 2, `fallocate` | 437 | 355 | 6.7 / 37 |
| Window-based, relative to the minimum latency | 154 | 132 | 3.0 / 56 |
| Window-based, target 2 ms | 235 | 264 | 4.8 / 31 |
| Target 3 ms | 303 | 307 | 9.2 / 33 |
| Target 4.5 ms | 448 | 426 | 20 / 41 |
| Target 8 ms, falling to 2 ms with the mutations per chunk (chosen) | 417 | 331 | 6.4 / 49 |

The window-based rows also use `fallocate` and 8 instead of 4 blob threads; the threads were not measured separately.

- **The rate-based pacer oscillates.** Its unit test, a model of a first-in first-out disk, showed 60% utilization: threads
  reserved their start times ahead, so the feedback came late. Over 10 s the create median also rose to 14 ms, probably
  because the estimate of the minimum latency drifted up. A window is clocked by completions and reached 99% in the model.
- **The minimum latency was a wrong reference.** It worked in the model, which had no cache flushes. On the disk a chunk
  took 1.3 ms on average at a third of the bandwidth, against an estimated minimum of 0.3 ms. An absolute target needs no
  estimate. Its cost is that a disk which needs more than the target for 512 KiB is left partly idle.
- **No fixed target serves both loads**, so the server tells its disk about each small client mutation. The log's own
  activity was rejected as that signal without a measurement: blob commits and an idle rebalance keep the log busy too.

## One stream

A file lives on one shard, so its rate depends on the client's window. Doubling the window from 32 to 64 MiB changed
nothing measurable through a mount (368 and 367 MB/s). It stays, for networks with a longer round trip.

## Migration under load

With 3,200 directories and 15,000 operations per second, no file moved in the first 18 s of 35. The throttle was near its
minimum rate, and directory handoffs took its turns. The mean was 30 MB/s and the last 3 s reached 140 MB/s. A migration
rate therefore depends on the directories per archived byte.
