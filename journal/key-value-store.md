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

## RocksDB 7.8.3 on a full disk

A test on a small tmpfs found two defects.

- After flushes had failed with `ENOSPC`, `Resume()` and `Flush()` reported success, and rows were missing after a
  reopen. The log would have been truncated past them. The store now never resumes: it refuses a write or a flush unless
  the memtables fit in the free space, and exits if a flush fails anyway. A compaction without space is simply repeated.
- The writer of the `LOG` file fails an assertion, and Debian's build has assertions enabled. Messages go to spdlog.

## Snapshot installation

A new generation directory and one atomic pointer file work for both engines and in bounded memory. Ingesting SST files
would be faster, but RocksDB fixed a corruption in ingestion only in 7.10.
