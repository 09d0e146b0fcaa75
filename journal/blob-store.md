# Blob store

The machine is that of [write-ahead-log.md](write-ahead-log.md), with a load average of about 25.

## Blob writes against log syncs

A separate log thread is not enough: a sync waits for everything that the device has queued. `storage_benchmark DIR log
16 4194304` appends a record every 500 us, measured from its scheduled start, while four threads write blobs of 4 MiB.
Three alternating runs each:

| Blob writes | Blob MB/s | Log p50, ms | Log p99, ms |
|---|---|---|---|
| None | | 0.6-0.9 | 7.0, 7.0, 11.9 |
| Buffered, then `fdatasync` | 582-678 | 1.1-2.1 | 12.3, 13.9, 17.0 |
| `O_DIRECT`, 1 MiB per call | 552-738 | 7.9-11.2 | 23.1, 35.6, 64.3 |
| `O_DIRECT`, 256 KiB per call | 720-734 | 3.5-3.9 | 8.1, 8.2, 9.0 |
| `O_DIRECT`, 128 KiB per call | 563-700 | 2.0-2.6 | 5.2, 17.1, 19.6 |
| `O_DIRECT`, 512 KiB, one call at a time | 548-632 | 1.6-2.0 | 3.4, 7.0, 7.1 |
| `O_DIRECT`, 256 KiB, one call at a time | 503-519 | 1.1 | 2.6, 3.0, 3.3 |

The first row's p99 is above the last one's, and the cause was not isolated; other processes used the same disk.

The last row was the first choice ([data-path.md](data-path.md) replaced it): it gives up 30% of the bandwidth for a third of the p99, and three replicas of a rebalance at
145 MB/s need 435 MB/s. The limit applies only within 5 ms of a log write. The threads still overlap their checksums,
renames and syncs. Servers that share a disk do not share the limit.

With that 5 ms condition, three runs at a load average of 180 gave 365, 372 and 159 MB/s, with a log p99 of 6.6, 8.9 and
775 ms (5.3, 6.2 and 43 ms without blobs).

A wrong guess: the first, closed-loop benchmark favored buffered writes (mean 0.5-0.6 ms against 1.6 ms). It took one
sample per stall, however long the stall was.

## One file per blob

256 directories bound a listing to 1/256 of the store, about 40,000 names at ten million blobs. They are created on first
use, so that a new replica is small.

## A rename, the final name, or segment files

Commit `27eeeef` has three layouts behind `BlobStore`, selected by `LAYOUT`:

- **Rename** (the first design): write and sync a temporary file, rename it, sync the directory.
- **In place**: create the final name, write, sync, and sync the directory unless another put's sync has covered the name.
- **Segments**: append to preallocated files of 64 MiB, with one sync for concurrent puts. The index is in memory, and a
  start rebuilds it from the headers. A removal punches a hole, and the last one deletes the file, so space returns at
  once and nothing is compacted. It lacks detection of torn blobs, so its start is the cheapest possible without an
  index on disk.

An idle machine, ext4 without a journal, three alternating runs. The first table is through 12 servers
(`benchmarks/blob_experiment.py` in that commit).

| | Rename | In place | Segments |
|---|---|---|---|
| Files of 128 KiB, MB/s | 222, 222, 208 | 283, 286, 269 | 330, 310, 327 |
| Their device writes per 4 MB | 200-203 | 145-160 | 90-92 |
| Files of 1-4 MiB, MB/s | 652, 700, 576 | 584, 706, 631 | 581, 681, 595 |
| One stream, chunks of 512 KiB, MB/s | 569, 570, 600 | 635, 609, 609 | |
| One stream, chunks of 2 MiB, MB/s | | 683, 673, 639 | 701, 703, 632 |

The second is one store with 8 operations in progress (`blob_benchmark`), in operations per second. Removal is in random
order.

| | Rename | In place | Segments | In place, io_uring |
|---|---|---|---|---|
| Put, 64 KiB | 884-950 | 1,278-1,798 | 7,056-7,813 | 2,353-2,679 |
| Its CPU time, µs | 4,363-4,976 | 2,625-4,357 | 176-197 | 1,139-1,332 |
| Remove, 64 KiB | 14,463-15,316 | 13,279-15,997 | 7,317-7,952 | 9,939-15,809 |
| Start with 2,000 blobs, ms | 1-2 | 1 | 126-147 | |
| Put, 2.5 MiB | 520-662 | 589-648 | 533-651 | 424-505 |
| Its CPU time, µs | 1,793-3,447 | 1,897-3,021 | 1,646-1,817 | 1,174-1,400 |
| Remove, 2.5 MiB | 1,435-1,827 | 1,675-1,787 | 1,368-1,876 | 1,695-1,776 |
| Read 16 KiB of 2.5 MiB from the disk | 13,437-16,280 | 14,496-16,645 | 15,080-17,008 | 11,622-14,797 |
| The same from the page cache | 29,949-41,088 | 31,737-36,218 | 34,108-42,307 | 66,269-100,307 |
| Its CPU time, µs | 63-78 | 65-71 | 60-72 | 10-15 |

**In place is adopted.** It gains 28% for small blobs over the rename, and about 6% for a stream.

**Segments win only for small blobs**: four to five times in the store alone, but 15% through the servers. They are equal
for the blobs of a few MiB that hold nearly all bytes, remove small blobs at half the rate, and read a header per blob
at each start: 65 µs each, or 11 minutes for ten million. Avoiding that needs an index on disk with its own recovery. A
workload that consists of files between 16 and 256 KiB would justify it. The CPU time of small puts into files is high,
and its cause was not isolated; each run followed the deletion of thousands of files.

A name no longer proves complete content, which has three consequences:

- The header marks a file that was written in place. `contains_blob` verifies and syncs such a file, unless the blob has a
  row. Fetched blobs are still renamed, so that a restarted snapshot download does not read all of them again.
- A put of a blob that has a file renames too, so a duplicate request cannot damage a durable copy.
- A file whose sync failed and which could not be removed is remembered, so that no later sync counts as its success.

A mistake: `fsck` also calls `contains_blob`, and so read every blob without `verify_content`. One campaign seed in 10,000
found it.

## io_uring against the thread pool

`RingStore` in the same commit issues the store's system calls from one thread, with registered buffers. It has no pacer
and was not connected to the servers. The last column above has its figures. It writes large blobs a quarter slower,
probably because one thread also computes every checksum and copy, and reads from the disk no faster. It wins where the
thread handoff is the cost: cached reads of 16 KiB take 50 µs less CPU time, and small puts are 1.5 times as fast.
The device limits large blobs, and reads of a few MiB amortize the handoff, so the thread pool stays. It also keeps blob
jobs as blocking functions that the simulator runs unchanged, and works where a container forbids io_uring.
