# Write-ahead log

All measurements: a 32-core AMD EPYC virtual machine, ext4 without a journal on a virtio disk with a write-back cache and
no FUA. Compilers ran at the same time, so compare rows with each other only.

## The cost of one sync

A mutation waits for a log sync once or twice. A C loop wrote 2,048 blocks of 4 KiB, syncing each; three alternating
runs, in microseconds:

| Method | p50 | p99 |
|---|---|---|
| Buffered append, `fdatasync` | 442, 526, 543 | 2,017-2,604 |
| `O_DIRECT` into `fallocate`d space, `fdatasync` | 224, 248, 254 | 722-1,084 |
| Buffered overwrite of zeros, `fdatasync` | 158, 159, 160 | 587-813 |
| `O_DIRECT` overwrite of zeros, `fdatasync` | 141, 144, 151 | 432-1,058 |
| `O_DIRECT` and `O_DSYNC` overwrite of zeros | 112, 119, 161 | 565-704 |

Overwriting gains a factor of 3.3 by itself; `fallocate` gains only 2, because unwritten extents are converted at the
sync. `O_DIRECT` gains another 10%, keeps the log out of the page cache, and makes recovery read the disk instead of
pages that a failed writeback has marked clean. The ranges of `O_DSYNC` and `fdatasync` overlap, so the log keeps the
separate call, which the other files use too.

Through `WriteAheadLog`, with one record at a time, p50 was 284 us: the two thread wakeups cost about as much as the
sync. [log-latency.md](log-latency.md) removed them with asynchronous `RWF_DSYNC` writes from the protocol thread.

## Segments without headers

The usual design renames a recycled segment and gives it a header, which costs a directory sync and a further crash
state. Here every batch carries its number and the release point, and recovery sorts the batches. Recycling is then no
I/O at all, and a checkpoint and the release of its predecessors are one atomic write. The price is that recovery reads
the spare segments too (at most about 256 MiB).

Zeroing 16 MiB at the first start would make 1,000 test servers write 32 GB. Segments therefore start at 256 KiB and
grow with the retained size; a new server has two.

Batches start at block boundaries, so that a torn write cannot damage acknowledged records. A sync of one small record
therefore takes 4 KiB of log.

## Rejected

A last block in each segment for a batch with only a release, to free segments on a completely full disk. A release must
not become durable before the checkpoint that precedes it, and that checkpoint does not fit there.

## Found by the fuzzer

Recovery accepted headers with a valid checksum and impossible numbers: a release beyond the end of the log, and
sequence 0. Both made a later append disappear at the next start.
