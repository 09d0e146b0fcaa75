# Several disks per server

**Problem.** The target servers have 50 TB on a dozen hard disks, and one fast drive. With one directory per server, every log
write went to a hard disk. By extrapolation to 22 million blobs, a catch-up without a missing blob took 30 minutes, and a scrub 23 days.

All timings are from a 32-core machine with a load average of 70 to 270 from other work. "Hard disks" are ext4 on loop devices
behind `hard_disk_mock`: 150 operations and 180 MB per second, no cache and no reordering. No real hard disk was measured.
Servers had one shard unless stated.

## What is placed on a disk

| Unit | Result |
|---|---|
| A replica | Rejected by arithmetic. 18 equal replicas on 12 disks reach `ENOSPC` at 75% of the capacity, and 13 at 54%. A replica of a cluster with one shard per server has 16.7 TB, and fits no disk. A lost replica fits on no other disk of a server that is over half full, and is rebuilt at the speed of one disk |
| One of a replica's 256 partitions, with a durable table | Rejected. The table needs states for a move and for an old disk, and 64 consecutive blobs of a stream would share a spindle |
| A blob, on the emptiest disk | Rejected. A read would need an index or a lookup on every disk |
| A blob, by weighted rendezvous hash | Chosen. It needs no record, a read normally asks one disk, and a change of the disks moves only their share |

150,000 blobs gave 12 directories between 12,371 and 12,659 files each.

The price is that a failed disk touches every replica of its server, and a hung one stalls a twelfth of their blob operations for 10 s.
Making those replicas stop voting would turn a disk's failure into the server's, for hours. They continue: a vote is about the log, which
is intact, and a missing file is the same as a corrupt one, which reads already repaired. Four rules keep a replica from counting for a blob
that it has lost:

| Rule | Mutation |
|---|---|
| An upload is durable only within one generation of the disks; afterwards a follower checks it before it writes the entry | `trust-upload-of-failed-disk` |
| A server with an unavailable disk never answers that it has no copy. Otherwise a shard that moves while three enclosures are off skips the blobs, and then deletes them | `unavailable-disk-loses-blobs` |
| A member leaves only if a majority of the others has all blobs | `remove-member-with-only-copies` |
| A blob leaves a disk only after a verified copy is durable on another one | `relocate-without-copy` |

The hash uses a small slot number instead of the disk's random id, so that equal servers choose equal slots. With random ids, any three
disks of a replica set would share blobs: 1,728 fatal triples instead of 12.

## Empty, old and foreign disks

A counter on each disk could reveal an old one, but would need a write with every blob. The sweep already listed all files after a
start, to find those without a row. It now also finds rows without a file, and so needs no knowledge of what happened to a disk. It merges
each partition's listing with its rows, instead of a lookup per file. With 150,000 blobs, a server was healthy 2.6 s after its start,
and its protocol thread had used 0.39 s in all.

Blob ids repeat if a cluster is created again with the same credentials. A blob directory that was not emptied then has other content under
the right name, with valid checksums. The header therefore has the checksum of the whole content, which each read compares with the row's.

| Found by | Mistake |
|---|---|
| The campaign, 5 of 3,000 seeds | A server without an available blob disk counted as full, so a short outage on two servers gave `ENOSPC` |
| A test with real processes | A directory that was refused as a duplicate still counted for the weight, which started a rebalance |
| The host simulation, 3 seeds | Second copies stayed until the next scrub: of a pending blob on a returned disk, after a failed removal, and after a repair during an outage between two probes |

## Catch-up, rebuild and scrub

A snapshot opened each blob and synced its directory. It now skips the blobs that have a local row, because the sweep answers for them.
One run each, with 120,000 blobs on the machine's own disk: the three snapshots took 9.0 s and 7.0 CPU seconds in 0.1.0, and 3.9 s and
3.0 now, which is the copy of the rows. `SnapshotAccessesNoBlobThatTheReplicaHas` bounds the disk operations. The rows of 22 million files
would still take 12 minutes at that rate.

Fetches ran 8 at a time per replica, in batches of 32, all from the leader. They now use all peers in turn, under one budget per server.
The scrub had 8 MiB/s per replica: too slow for 3 replicas of 16.7 TB, and too fast for 24 on one disk. Its rate is now per server, and
follows the used space.

`benchmarks/hard_disks.py`, with files of 1-4 MiB unless stated:

| Change, by itself | Before | After |
|---|---|---|
| One request per blob instead of chunks of 2 MiB: creates on 4 disks, MB/s (one run) | 208 | 234 |
| The same: rebuild onto 3 disks | 138 | 165 |
| 16 writing threads per disk instead of 8 and 6, and 32 MiB of fetches instead of 16: creates on 3 disks | 220, 229, 232 | 226, 231, 236 |
| The same: rebuild onto 2 disks | 131, 134, 135 | 145, 149, 153 |
| The same: files of 17-128 KiB per second on 2 disks | 145, 149, 151 | 191, 193, 198 |

One seek and the transfer of 2.6 MB allow 123 MB/s per disk. Creates and rebuilds reach 75; the rest is ext4's journal. One run of 4 s with 12
disks per server reached only 356 MB/s. With 8 shards per server and 12 disks at a quarter of the speed, creates reached 114 MB/s,
half the expected rate, and a rebuild of 150 MB reached 50 MB/s. Those creates had 4.8 flushes per copy instead of 1.1, probably because an empty
server creates and syncs 288 directory trees for its first 650 blobs. No run was long enough to show the steady rate of 12 disks.

## Mutations without data

Each disk has its own threads and pacer, and the protocol thread reads only a cached free space. The append gate needed no change: an upload
ends once a majority has it and all earlier ones, so no commit waits for a blob.

| p50 and p99, ms | Fast blob disks | Hard disks |
|---|---|---|
| Simulator, 2 ms round trip, 100 blobs/s on 4 disks | 6.0, 7.7 | 6.0, 8.0 |
| The same during a growth from 3 to 6 servers | 6.1, 8.0 | 6.1, 8.1 |
| Simulator, 600 writers that overload the disks, during the growth | 6.1, 8.4 | 6.1, 8.2 |
| Processes, 79 MB/s, three alternating runs | 1.7, 17; 1.7, 14; 2.0, 15 | 1.4, 13; 1.6, 14; 1.2, 10 |
| The same during the growth | 1.9, 15; 2.2, 16; 3.8, 39 | 2.8, 28; 2.8, 20; 1.9, 15 |

The processes' tails vary more between runs than between the disks.

## The cost of a small blob

Three runs each on 2 hard disks, with 8 writing threads and files of 17-128 KiB. Only the first variant was kept.

| Variant | Files/s | Device writes per copy | Flushes per copy |
|---|---|---|---|
| Write, sync the file, sync the directory | 144-153 | 1.9 | 0.87 |
| Sync the directory first | 171-172 | 2.8 | 1.1 |
| No directory sync, which relies on the file system | 173-175 | 1.7 | 0.62 |
| No sync at all, as a bound | 250-263 | 1.2 | 0.13 |

The second variant costs more requests, which limit a fast drive. More threads gained more than either.

Segment files ([blob-store](blob-store.md)) were not built. Through mounts, files of 4 KiB, which have no blob, ran at 13,900 to 15,500
operations per second, and files of 17-128 KiB at 10,300 to 11,200 ([one-machine-figures](one-machine-figures.md)). So a blob store
without any cost would gain about 35%, where ten times GlusterFS needs 200%.

## Found by review

| Defect | Fix |
|---|---|
| A leaving member with the only copies restarted. Its exclusion dropped it without the check of the other voters' blobs, which lost 22 of 90 | It stays until one voter has all blobs. Requiring a majority would keep a dead member for as long as two servers are full |
| A follower without a blob disk fetched one blob 529 times in 30 s | It checks for a disk before the fetch |
