# Moving large files

An idle migration of 1-4 MiB files reached 17-41% of the disk's limit for three copies, and 111-188 MB/s under load. The cause
was unknown. All runs grow 12 servers to 16 on one virtual disk, and move 1.3 GB. The **quiet** machine ran nothing else. The
**development** machine has a slower disk, and its host took up to five cores at times. Commit `f176631` has the switches and the
script of the comparisons. Its runs start from hard links to one archive, so their removals discard nothing unless stated.

## The disk

It serves one request at a time. Files of 2.5 MiB with `O_DIRECT`, in MB/s:

| Work | Development | Quiet |
|---|---|---|
| Write new files from huge pages; 1, 4 and 32 threads | 1,512, 1,535, 1,583 | 2,600-3,800 (32 threads) |
| Overwrite them | 2,200-2,600 | 3,600-5,600 |
| Read into huge pages | 1,700-1,850 | 5,700-6,400 |
| Read through the page cache | 1,154 | |
| Read into small pages | 785 | |
| Delete (discard) a young file | 4,100-5,500 | 4,400-10,500, once 750 |
| Delete a file after 60 GB of other writes | 1,300-1,600 | |

A durable write of 4 or 16 KiB costs the development disk 50 µs.

**The quiet disk has two speeds.** Each figure is one GB of a run of 24:

```text
2666 2710 2715 2724 2646 2645 2622 2711 3141 3406 3370 3775 1806 529 558 529 540 543 474 1947 1095 989 4534 3765
```

After 13 GB it falls to a fifth, and it recovers in some seconds. A sync after 786 MB of unsynced writes takes 0.6 ms on the
development disk, so that host only caches the data. The inference is that a host throttles the writer once its cache is full of dirty
pages; the host itself cannot be observed. The development disk held 1,170-1,610 MB/s for 31 GB.

**That was the main cause.** The archive is 15 GB, and the migration began 4 s after it. With one binary, a migration right after
the preload ran at 139 MB/s, with the device 97% busy and writing 430 MB/s. Later runs of the same archive reached 406 MB/s with cached reads, and 412 with immediate removals. The limit
had been measured later, in the fast state. The benchmark was wrong, and `--settle` now waits after the preload.

It had a second error: `rebalance status` takes 0.5 s, so the end was seen up to 0.6 s late, in a run of 3-4 s. The last
1.5 s are now polled every 30 ms. Neither correction is a gain of the product.

## The device's time in an idle migration

Before the changes, on the development machine, the device was 100% busy from 0.2 s until the end. It read 1,263 MB in 2,515
requests, wrote 3,854 MB in 14,072, discarded 3,787 MB in 1,516, and flushed 939 times. The file system has no journal.

After them, a regression of the time between completions on the requests in them (`perf record -e block:block_rq_complete`, 307
intervals, no steal) gives:

| Work | Amount | Cost | Seconds | Share |
|---|---|---|---|---|
| Large writes | 3,921 MB | 773 µs per MB | 3.03 | 62% |
| Large reads | 1,310 MB | 759 µs per MB | 0.99 | 20% |
| Small requests: 2.8 inode and directory blocks per copy, and the logs | 6,403 | 51 µs | 0.33 | 7% |
| Flushes | 425 | 24 µs | 0.01 | 0% |
| The start of four servers, their elections and the handoffs; the end | | | 0.5 | 10% |

That run reached 270 MB/s, and 315 in the middle, against a limit of 393 just afterwards: 69% and 80%. The large writes alone
are 431 MB/s for three copies, of which these are 63% and 73%. The device is the limit. One that reads as fast as it writes allows
75% at most, because sources and destinations share it. Other runs reached 53% and 85% of a limit that was measured beside them,
which itself varied from 393 to 497.

## Changes

| Change | Gain by itself |
|---|---|
| Sources read with `O_DIRECT` into the scheduler's huge pages | Idle: 275 → 305 MB/s in one pair of runs, and 270 → 261 in another, when the archive was half an hour old. It stays because it keeps the clients' page cache, and divides reads that were up to 8 MiB of read-ahead |
| The pacer's target without mutations is 32 ms instead of 8 | Writes of 1-4 MiB: 459 → 494, 382 → 435 and 370 → 408 MB/s, with 7-9 instead of 10-11 requests per copy. On the quiet machine 895 → 802, in one pair whose second run had the fuller host cache. Idle migration: 263 → 263 |
| Removals wait for an idle disk | No discards during the migration instead of three for each byte moved. See below |
| Moves have a rate of their own under load | See below |

With 12 servers, one large chunk each exceeded the old target. So the pacer chose its smallest chunks although no mutation
waited. The new target falls with the square of the mutations' weight, so it is still 1 ms when they are frequent.

### Removals

A discard costs a third of a write, and for old blocks as much as a write. `BlobRemover` queues a released file until its server has had no
blob transfer for 5 s, and then removes one at a time through the pacer. With 1 s, sources that finished early discarded two thirds
of the old copies while the destinations still wrote. This defers work and saves none: `migration.seconds_with_removals` has the
time until the space is back. A migration that lasts longer than 10 minutes, or frees more than a replica's 1/16 of the free space, pays for
its discards as it goes. There, each source has a disk of its own, and is not the bottleneck.

Crash safety is unchanged. A file is queued under the same condition under which it was removed: the log durably records that no
entry can add the blob again. Ids are never reused, so a later removal is as safe as an earlier one. Removal was never durable, and the
listing after a restart finds the files of a lost queue. No write path has changed its order of writes and syncs.

### Under load

At 23,000 operations per second the logs issue 13,000 requests per second, two thirds of what the development disk can serve. They alone
exceed the pacer's target of 1 ms, so it delayed each chunk of a move by up to 8 ms. The throttle also took 3 s to grow to
one transfer. The rate therefore depended on the host: 31-50 MB/s in the first 3.5 s on a busy one, and 235 on the quiet one.

A move's chunks now have no delay, the throttle starts at two transfers, and `TransferRateLimiter` spaces them at 64 MB/s per
destination. That rate rises only while the mutations keep their latency, and the throttle still yields above 20 ms.

| One run each | MB/s | p99 before → during, ms |
|---|---|---|
| Quiet: the old pacing | 235 | 5.5 → 11.3 |
| Quiet: the new pacing, chunks of 512 KiB | 234 | 7.5 → 17.2 |
| Quiet: 256 KiB, and log writes from a huge page | 250 | 5.6 → 14.7 |
| Development, first 3.5 s, 5-6 cores stolen: the old pacing | 50, 31 | 9.7 → 51, 14 → 35 |
| The same, 3.5 cores stolen: 512 KiB | 173 | 8.1 → 221, with too few workers |
| The same: 256 KiB | 144 | 9.0 → 122, with too few workers |
| The same, no steal: 512 KiB | 183 | 5.5 → 46; by second 70, 32, 22, 21 |

So the new pacing gains nothing on a disk with time to spare. On a saturated one it holds the rate, and the clients pay for that:
180 MB/s take 55% of the development disk, and the logs must make larger batches in the rest. `hlfs rebalance limit` chooses the latency
instead. After these runs, chunks became 256 KiB while the queue is below 1.5 ms, and the rate starts at half for 0.7 s.

## Result

`dc87f4c` on the quiet machine, from 18 s after the preload, in this order. 1.42 GB move, and the limit afterwards was 798 MB/s.

| Run | Whole, MB/s | Middle, MB/s | Device busy | p99 before → during, ms | Stolen cores |
|---|---|---|---|---|---|
| Idle | 598 (75%) | 628 | 2.08 of 2.37 s | | 0.1 |
| 23,000 operations/s | 202 | 272 | Throughout | 6.5 → 14.6 | 2.2 |
| The same | 167 | 198 | Throughout | 7.2 → 58 | 7.2 |
| Idle, without hard links | 460 (58%) | 491 | 2.57 of 3.08 s | | 0.1 |

Both idle runs gave the device the same work, and no blob was discarded during the last. It followed 15 GB of other writes, and the
device took a quarter longer. The 0.3-0.5 s without disk work are mostly the start of the new servers.

On the development machine, one run each with real removals, and the corrected benchmark:

| Version | Whole, MB/s | Middle, MB/s | Limit for the same bytes | Migration, s | Until the space is back, s | Stolen cores |
|---|---|---|---|---|---|---|
| `38ddd52`, before | 221 | 241 | 455 | 6.3 | 6.9 | 1.3 |
| Removals after 1 s | 230 | 281 | 430 | 5.5 | 6.7 | 0.5 |
| Removals after 5 s | 262 | 306 | 403 | 5.3 | 10.7 | 0.1 |

## Not adopted

- **Log writes from a huge page**: 3-20 µs less for a write of 16-64 KiB and nothing for 4 KiB, for 2 MiB in each server.
- **Recycled blob files** were not built. An overwrite is 40% cheaper than a new file and saves a discard, but a new server has no file to
  recycle, and writing one in advance costs the same device more than it saves.
- **Segment files** would save at most the inode and directory writes, 0.2 s of 4.9. They were equal to files for these sizes in
  [blob-store.md](blob-store.md).
- **Grouped flushes**: the kernel already merges them to 0.3-0.6 per copy, which cost 0.2% of the time.

## Writes and one stream

Files of 1-4 MiB reached 802-895 MB/s on the quiet machine, between limits of 1,937 on the fresh disk and 868 afterwards. On the development
machine they reached 494 of 482-504, and 408-435 of 497. A stream of 2 GB reached 706 of 868, and one of 1.3 GB 447 of 504, with the device
96-98% busy. Three copies of 10 GiB are 32 GB, more than twice what the quiet disk takes at its high speed. No writer can hold the
limit of a 3 s run that long; the limit for the same bytes is the one to compare with.

## Three runs of the finished code

[performance-data.md](../docs/performance-data.md) has them. The idle migration reached 50-67% of the limit instead of the 58-75%
above: the rates were the same, and the limit was measured at 842-924 MB/s instead of 798. Before the corrections of the benchmark and
these changes, the published runs had 168-333 MB/s idle and 111-188 under load, with a p99 of 16-20 ms.
