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

A put costs two syncs, of the file and of its directory. Blobs of 64 KiB reached 600-2,000 per second, and 16 threads
were no faster than 4. Segment files would share those syncs, but need an index and compaction; they have not been
built. Small content is inline in the rows, and a file per blob frees its space at once.

256 directories bound a listing to 1/256 of the store, about 40,000 names at ten million blobs. They are created on first
use, so that a new replica is small.
