# The data path

32 virtual cores, one virtio disk with ext4, 12 servers. Other work shared the machine, at a load average of 30 to 50, so
each figure here is one run unless several are listed. [figures-large-files.md](figures-large-files.md) has the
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
| Target 8 ms, falling to 2 ms with the mutations per chunk (chosen first) | 417 | 331 | 6.4 / 49 |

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

The disk was not the limit of a stream: on tmpfs it reached 351 MB/s, with one of the leader's two bulk threads at 96%.
A leader receives each byte once and sends it twice, so two of its three connections shared that thread. Its profile was
flat: 28% cipher, 14% `memmove`, 6% CRC, and most of the rest in TCP. Each row adds one change (commit `27eeeef`).

| Change | tmpfs, one run, MB/s | Disk of an idle machine, MB/s | Device writes per 4 MB |
|---|---|---|---|
| None | 351 | 447, 515, 500 | 17-18 |
| Six bulk threads | 570 | 655, 591, 616 | 16-17 |
| Up to four connections per peer | 778 | 569, 570, 600 | 16 |
| Blobs written in place ([blob-store.md](blob-store.md)) | | 635, 609, 609 | 14 |
| Chunks of 2 MiB | | 642, 695, 640 | 6-7 |
| A window of 128 MiB (not adopted) | 970 | 683, 673, 639 | 6-7 |

The disk's limit was 1,164, 792 and 728 MB/s before these runs. More connections cost 7% on this disk, for a reason that
was not found. They stay because one connection carries at most 0.7-0.9 GB/s, which a faster disk exceeds. With every
change the idle machine reached 995-1,133 MB/s on tmpfs, so on its disk the device is the limit.

Exploring with 2 GiB was misleading: on another idle machine 10 GiB reached only 281-439 MB/s. The suspicion of a cost that
grows with the file was wrong: each GiB took the same time on tmpfs and on the development machine's disk, where 10 GiB
reached 91-95% of a plain writer of the same 30 GiB. The `stream` experiment now measures that sustained limit too.

## Chunk size and gain

The device serves one request at a time: `fio` with 512 KiB reached 569, 595 and 583 MB/s at depths of 1, 4 and 16. So
fewer requests are the only source of bandwidth, and a shorter queue the only source of latency. For files of 1-4 MiB,
chunks of 512 KiB, 1 MiB and 2 MiB (the last with a target of 16 ms) gave 584-706, 615-692 and 626-704 MB/s. The chunk size now
follows the target, from 256 KiB at 1 ms to 2 MiB at 8 ms, and a write is divided evenly, because the header made a ninth
chunk of 4 KiB.

The delay is a proportional controller, so the latency settles above its target, the further the slower the device is.
After other changes to the servers, the unchanged pacer gave a create median of 20 ms on the development machine instead
of 8-10; the cause was not isolated. Commit `eb90984` has the switches for these single runs of 3 s:

| Minimum target | Gain | Chunk | Writers, MB/s | Create p50 / p99, ms | p99 after the first second |
|---|---|---|---|---|---|
| 2 ms | 2 | 512 KiB | 308, 344 | 22 / 58, 22 / 53 | 32-36 |
| 1 ms | 2 | 512 KiB | 272 | 17 / 47 | 26-27 |
| 1 ms | 6 | 512 KiB | 269, 204 | 11 / 38, 10 / 48 | 18-27 |
| 1 ms | 6 | 256 KiB (chosen) | 308 | 8.3 / 27 | 20-24 |

- Lowering the target alone had once made things worse (12 ms at 0.7 ms, against 8 ms): the delay was bounded by a multiple
  of the target. The bound is now 8 ms.
- The p99 of about 55 ms was the same for every setting, and came from the first second of a run. The pacer now starts
  with one small chunk, also after 100 ms without writes. That alone did not lower it; the clients also connect then.
- The cost: while mutations are frequent, a disk that needs more than 1.25 ms for 256 KiB is left partly idle.

The maximum target has since become 32 ms: see [rebalance-pacing.md](rebalance-pacing.md#part-4-moving-large-files).

## The pipeline mix with large files

An operation of the mix writes 0.75 MB in three copies, and reads 0.78 MB. Twice GlusterFS's 1,300 operations per second needs 1.96 GB/s. The
disk stored 2.3-2.5 GB/s of whole files, so the bytes alone would allow about 3,200.

The CPU profile is flat: copies 12%, checksums 3%, and no other function above 7%. Servers and mounts use 13 of 32 cores, polling
included. The device's counters showed the first limit instead: for 5.3 GB of writes it also read 2.4 GB, because blobs are written
past the page cache, and the mix reads new files. GlusterFS reads those from memory.

Three alternating runs of 4 s on an idle machine, with 32 threads and without link-time optimization. All variants have gathered replies.

| Variant | Operations per second | p99, ms | Read p50, ms | Create p99, ms | Device reads, GB |
|---|---|---|---|---|---|
| Before | 1,736, 1,601, 1,570 | 95, 137, 136 | 18-19 | 254-376 | 2.4-2.6 |
| **A cache of the latest 256 MiB of blobs** | 2,012, 1,783, 1,567 | 103, 142, 152 | 12-13 | 183-430 | 0.2-0.5 |
| **Also early readahead, and one follower first** | 1,912, 1,822, 1,802 | 117, 128, 131 | 10-11 | 434-552 | 0.2-0.4 |
| The cache, early readahead, and a pacer that ignores mutations | 1,807, 1,752, 1,728 | 120, 123, 130 | 11-12 | 139-152 | 0.2-0.4 |
| Also whole files instead of requests of 1 MiB | 1,754, 1,776, 1,764 | 126, 119, 121 | 11-12 | 138-154 | 0.3-0.4 |
| Early readahead, and writes through the page cache instead of the cache | 1,516, 1,680, 1,679 | 143, 131, 123 | 13-14 | 154-301 | 0.1 |

- **Early readahead.** A read of over 512 KiB at offset 0 fetches the rest of the first block at once, not with the next read.
- **Gathered replies.** A read that spanned blobs cleared and copied up to 4 MiB on the leader's protocol thread. The frame writer now takes the
  parts. Its gain was not measured alone.
- The creates' p99 comes from the pacer. Probably a server with many mutations yields a disk that its neighbors then take, which needs a shared disk.

With all changes and link-time optimization, three runs of 6 s alternated with GlusterFS on each of two machines.
hlfs had one shard per server on the first, and eight on the second. The first one's host withheld processors in most runs, and so did the second's in the first pair.

| Machine | hlfs, operations per second | p99, ms | GlusterFS | p99, ms |
|---|---|---|---|---|
| First | 1,038, 1,675, 1,309 | 151, 144, 158 | 974, 1,105, 1,242 | 143, 131, 133 |
| Second | 1,408, 1,738, 1,776 | 118, 143, 143 | 650, 1,242, 1,218 | 276, 124, 124 |

The second machine's medians give 1.43 times the throughput at 1.15 times the p99, so both targets are **missed**. The p99.9 was 185-602 ms, against 161-425.

**The remaining limit is the device's request rate.** It is busy for nearly the whole run at 1.5 GB/s, with 9,000 writes and 1,300 flushes per
second. Most of those writes are small: logs and file system metadata. With 17-128 KiB it is as busy at 33,000 writes per second and 0.38 GB/s.

Half of GlusterFS's p99 would be 60 ms. In a closed loop of 32 threads at 2,600 operations per second, an operation takes 12 ms on average. A tenth are
creates, which wait for the disk, so their mean alone exceeds 60 ms unless the others take over 7 ms.

## Reads through mounts

The first load generator used Python threads, and measured 1,900-2,000 MB/s for both hlfs and GlusterFS while the mounts
were half idle. With processes hlfs reached 3,100-3,800, and each mount's loop was busy with the kernel's copy of READ
replies. Three threads now write those: 3,302 → 4,069 MB/s side by side. An earlier run of the new code alone gave 3,112.
