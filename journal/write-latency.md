# The latency of large writes

## Problem

On separate machines, the `close` of a file above 16 KiB had a p50 of 17 and a p99 of 219 round trips, and the p99 of the rename
after it included that time ([workflow-benchmark.md](workflow-benchmark.md)).

## Roofline

L is the time of the bytes on one link, D the disk's write with two syncs (file and directory), and R a round trip.

| Design | Time of a flush | 2 MiB at 1 Gbit/s, R = 2 ms, D = 2 ms |
|---|---|---|
| Store and forward to two followers | 3 L + D + 3 R | 58 ms |
| The same in n pieces | (2 + 1/n) L + D of one piece + 3 R | 50 ms for n = 2 |
| One follower first | 2 L + D + 3 R | 42 ms |
| A chain that forwards while it receives | L + D + 3 R | 25 ms |

For 17-128 KiB, L is at most 1 ms, and 3 R + D remain. An inline write needs 2 R. A read needs R + L, and one more R before
its readahead starts.

## Options

The simulator ran 6 servers with those links, and 6 clients that wrote 30 files each in calls of 1 MiB. Its disk takes 1-2 ms for
any size, and up to 20 times as long for one job in 100. The table has the p50 / p99 of `close` in ms, for one seed. A spaced writer
waits 150 ms on average between calls, as in the workflow benchmark. The other writers take 0.3 ms.

| | One writer, 2 MiB | 17-128 KiB | 1-4 MiB | Spaced writers | One link of 200 Mbit/s, lower load |
|---|---|---|---|---|---|
| Wait for every replica | 60 / 78 | 11.1 / 40 | 88 / 188 | 70 / 130 | 98 / 775 |
| **A majority** | 59 / 74 | 10.8 / 20 | 78 / 166 | 74 / 145 | 75 / 797 |
| **A majority, and requests of 1 MiB** | 50 / 71 | 10.8 / 20 | 65 / 133 | 23 / 66 | 59 / 989 |
| A majority, one follower first | 43 / 58 | 10.3 / 22 | 66 / 152 | 56 / 118 | 67 / 824 |
| All three | 43 / 72 | 10.3 / 22 | 60 / 147 | 18 / 43 | 58 / 965 |
| Inline up to 128 KiB | | 6.0 / 9.0 | | | |

Empty creates beside these writes took 4.2 / 12-15 ms in every cell. The slow server still leads a shard, which probably explains the last column's p99.

The workflow benchmark ran with `--sizes large` on one machine: 4 servers, 2 mounts, links of 1 Gbit/s, 200 calls per second for
20 s, three alternating runs. The load average was above 100, and a p99 is one of the two worst of about 150 closes or 90 renames.

| ms | Close, p50 | Close, p99 | Rename, p99 | Server CPU, % of a core |
|---|---|---|---|---|
| Wait for every replica | 103, 123, 115 | 195, 266, 229 | 197, 231, 203 | 28, 31, 32 |
| A majority | 108, 116, 105 | 211, 256, 244 | 238, 203, 209 | 32, 30, 32 |
| Also requests of 1 MiB | 38, 46, 40 | 115, 117, 110 | 133, 111, 172 | 38, 35, 33 |

### A majority

It gains nothing on equal links, because both copies share the leader's link and finish together. It removes one follower's delays.

- **Any majority is wrong for metadata.** If each follower lacks another blob, neither can write later entries. So a follower counts
  only if it has every earlier successful upload.
- **The leader withholds the entry** from the other follower until that transfer ends. A follower cannot tell a queued blob from a
  lost one, and would fetch it again.
- Writing an entry without its blob would satisfy I5 too, but needs a durable list of missing blobs in elections and membership
  changes. Not built.
- **Costs.** While a follower is late, commits depend on the other one alone. If the leader or that one fails, the shard waits until
  the late follower has received its backlog of about 32 MiB at most. A follower that is permanently too slow still limits uploads.

### Requests of 1 MiB

Most of the gain is overlap with the writer, so it is largest for a slow one. `pipeline_load` writes a file in one call: with two
threads and 1-4 MiB on unlimited links, its create median went from 39, 37 and 35 ms to 33, 33 and 30, for 2-7% more CPU time.

Each request is a blob, so a file of 1-4 MiB has three instead of one, with their syncs, moves and scrubs. The leader also copies
a read that spans blobs. Only the first block of a growing file is divided, and only while the client has less than 4 MiB in flight.
Appends and overwrites stay whole, because the kernel's parts of one `write` would otherwise interleave with another mount's.

**A mistake:** parallel requests committed in any order, so a short last piece could extend the file over zeros. Files above 4 MiB
already had that fault, and this change extended it to 1 MiB. The independent check found it.

### One follower first

The first simulation delayed the second copy by a time computed from the link's rate, which a server does not know. The implementation needs no
rate: the second copies wait until the shard has no first copy in flight, so the requests of one file do not compete with each other's
second copies either. The same simulated setup, with 100 files per writer, p50 / p99 in ms:

| | One writer, 2 MiB | 17-128 KiB | 1-4 MiB | Spaced writers | Empty creates beside 1-4 MiB |
|---|---|---|---|---|---|
| Both followers at once | 50 / 55 | 10.7 / 24 | 66 / 158 | 23 / 44 | 4.3 / 4.6 |
| **One follower first** | 34 / 45 | 10.7 / 24 | 54 / 130 | 19 / 39 | 4.3 / 4.9 |

- A first follower that stalls costs one upload the deferral's timeout of 50 ms. The follower that overtook it then goes first.
- The third copy exists up to 50 ms later, and commits depend on the first follower for that much longer.
- Blobs below 256 KiB are not deferred. That threshold and the timeout are estimates, not the result of a search.

### Not adopted

- **Forwarding while receiving** was not built. After the changes above it could save the time of one request on the link: at most
  8 of the example's 34 ms. It needs partial payloads in the transport and in admission, and a slow client would block the
  connection between two servers in mid-frame.
- **A higher inline limit** nearly halves the flush of a small blob. It was only simulated. Those bytes would enter the shared log,
  RocksDB's compactions and the control connections, ahead of metadata.
- **Readahead in requests of 1 MiB** took a simulated read of 1-4 MiB from 29 / 56 to 30 / 73 ms, against a roofline of 25 ms and the
  disk. Commit `2ddb66d` has it.

## Beside GlusterFS

No new comparison ran, because the machine was saturated. With 1-4 MiB, 1,800 operations per second of `pipeline_load` write
1.35 GB/s in three copies, and this disk's best rate was 1.5 GB/s ([data-path.md](data-path.md)). Twice GlusterFS's 1,160-1,527 needs
1.7-2.3 GB/s. With 17-128 KiB, the blob threads used 6% of the CPU time of servers and mounts.
