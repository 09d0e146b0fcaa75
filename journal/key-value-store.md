# Key-value store

The machine is that of [write-ahead-log.md](write-ahead-log.md), with a load average of 20-60.

## The write-back buffer

Rows are applied on the protocol thread, about 100,000 per second. `storage_benchmark` creates a million files, each
with 11 row writes: six rows that stay, an intent and a queue item that are put and later deleted, and an overwritten
client record. One run each, p50 / p99 in microseconds:

| Operation | RocksDB alone | With the buffer |
|---|---|---|
| Apply 11 rows | 43.9 / 103 | 6.8 / 44 |
| Get, miss | 3.7 / 34 | 9.5 / 61 |
| Get, random hit | 19.4 / 79 | 14.3 / 211 |
| Scan the rows of one file | 15.8 / 74 | 15.5 / 189 |
| Read the head of a queue, after 1,024 more deletions | 21,845 / 51,596 | 317 / 892 |
| Create a snapshot | 10.1 / 18 | 8.0 / 44 |
| Row writes per second | 157,000 | 508,000 |

The loop is closed, so the right column has three times the background writes and compactions; its read tails are worse.
A miss searches two buffers before RocksDB. Storing the first 16 key bytes in the tree nodes cut it from 7.7-8.9 to
4.7-6.0 us (three alternating runs, 400,000 files, mimalloc); apply stayed at 4.4-5.4 us.

The buffer is a copy-on-write B+ tree, so a snapshot, which every listing takes, copies two pointers. The same tree is
the simulator's database. The buffer is above the `Database` interface, so the simulator runs it too. The buffer now
sorts lazily and keeps its tombstones: see [cpu-per-operation.md](cpu-per-operation.md).

## Memory

`storage_benchmark DIR stores 4 7500000`, one run with mimalloc at a load average of 60-180: four empty stores take 27 MB
resident and 6 threads. With 7.5 million files of six rows in each, the peak was 1.27 GB and each store had 1.7 GB on
disk. Throughput was 374,000-428,000 row writes per second; p50 was 5.3-5.5 us per apply, 10 us per miss and 18-19 us
per hit. The worst single read took 394 ms; CPU contention and disk reads were not separated.

Filters and indexes stay outside the block cache (512 MiB), so a miss never reads the disk, and their memory grows with
the row count. A hit outside the block cache and the page cache blocks the protocol thread for a disk read.

## Tombstones

Deletion-triggered compaction alone left the queue scan at 22 ms, because it does not see the memtable. Three mechanisms
are added; they were measured only together.

- A table (the rows with one first key byte) below 1 MiB is also held in memory. A deletion of a row that exists only in
  the buffer then removes it without a tombstone, and reads of the table never reach RocksDB.
- For larger tables, the background job looks up each deleted key and drops the tombstones of absent rows.
- A scan from a prefix of one or two bytes remembers its first live key. The first version kept one such key per table,
  which helps only the first of the queues that share a table.

## Compactions

At the peak of the pipeline mix, 12 servers wrote 690 MB/s for 120 MB/s of replicated file content, and compactions took
20 us per operation. Four clusters of 3 servers ran side by side for 24 s, at 18,700 to 20,700 operations per second each:

| Variant | Compactions, us per operation | Written, MB/s | Resident, MiB |
|---|---|---|---|
| A compaction at 2,048 tombstones among 4,096 rows, or at 4 files in level 0 | 29.0 | 176 | 697 |
| No trigger by tombstones | 8.8 | 114 | 596 |
| The same, at 8 files (chosen) | 4.5 | 98 | 525 |
| No trigger by tombstones, and values from 1 KiB in RocksDB's blob files | 2.9 | 87 | 195 |

Ordinary load met the tombstone trigger, and each such compaction rewrote all inline content of the next level, because a
file of level 0 spans every table. The trigger is now 30,000 among 32,768, which a bulk deletion still meets. Blob files were
not chosen: each flush adds one, every one of them needs a descriptor, and deleted content is freed only with the oldest files.

The background job's lookups of deleted keys read blocks of inline content into the block cache. They now stop at the
filters and the cache (`may_contain`), and keep a tombstone when in doubt. A scan of one file or directory skips table files
by a filter of their first 9 bytes, which was not measured by itself.

With 12 servers, the new triggers and `may_contain` cut the compactions from 23-26 to 2-3 us per operation. The peak stayed the
same (110,069 and 108,534 before, 113,034 and 108,018 after), because the protocol threads limit it.

## RocksDB 7.8.3 on a full disk

A test on a small tmpfs found two defects.

- After flushes had failed with `ENOSPC`, `Resume()` and `Flush()` reported success, and rows were missing after a
  reopen. The log would have been truncated past them. The store now never resumes: it refuses a write or a flush unless
  the memtables fit in the free space, and exits if a flush fails anyway. A compaction without space is simply repeated.
- The writer of the `LOG` file fails an assertion, and Debian's build has assertions enabled. Messages go to spdlog.

## Snapshot installation

A new generation directory and one atomic pointer file work for both engines and in bounded memory. Ingesting SST files
would be faster, but RocksDB fixed a corruption in ingestion only in 7.10.

## The rate limiter

RocksDB 7.8's `GenericRateLimiter` lets one waiter keep the timer for all, and can lose the wakeup of the next one (upstream pull
request 11763), which blocks a flush. Debian's build also asserts that a request is no larger than the current burst, which fails when
the rate is lowered between the sizing of a request and its arrival. A constant rate would avoid only the assertion.
`CompactionRateLimiter` replaces it: each request reserves an interval and sleeps by itself. It has no priorities. A flush shares
the rate with a compaction, and the limit is lifted anyway once a second memtable waits.
