# CPU time per operation

At `920707e` the library's peak saturated the 12 protocol threads, and [hot-path.md](hot-path.md) called the profile flat.
Grouped by data structure it was not: a third of a protocol thread went to rows, nearly all of it cache misses in ordered
trees. The aim was to halve the time per operation. It fell by a fifth.

## Result

`run_experiment.py steady --workers 1536 --seconds 5` on the machine of [hot-path.md](hot-path.md), alternating, without
the final `fsck`. The newer commit also has parallel commit, asynchronous log writes and busy polling.

| Commit | Operations per second | Servers, us per operation | User time of the protocol threads | Client |
|---|---|---|---|---|
| `920707e` | 95,585, 97,717, 91,543 | 178, 171, 180 | 100, 94, 102 | 56, 53, 58 |
| `878306b` | 117,677, 121,117, 123,147 | 146, 146, 146 | 71, 73, 70 | 46, 47, 45 |

Half an hour earlier the host took more of the cores, and `920707e` reached 64,829. Five seconds end before the first
orphans are deleted, and see few compactions.

## Each change

Because of that noise, variants ran side by side on tmpfs, usually as clusters of 3 servers with 384 workers. The figure is
the user time of the protocol threads in us per operation; each pair is one run. Differences below 3% mean little.

| Change | Before → after | Kept |
|---|---|---|
| Lazily sorted write buffer, one hash table on the leader, memtable insert hints (`7d0585c`, measured together; 4 servers on a loaded machine) | 150 → 120 | Yes |
| One reply object for the router's layers (`56d590a`) | Not measured by itself. With the huge-page switch: 67.5 → 63.9 | Yes |
| Larger thread caches in jemalloc (measured with a minimum of 200 slots; it is now 64) | 63.9 → 59.8, 71.1 → 67.4 | Yes |
| Static jemalloc, protobuf and RocksDB | 63.9 → 59.1, 71.1 → 67.7 | Yes |
| ThinLTO | 66.4 → 60.1, 61.6 → 60.5, 63.7 → 58.7, 65.1 → 60.3. With fat objects, 12 servers: 118 → 112, 116 → 116 | Yes |
| Profile-guided optimization on top of ThinLTO | 58.7 → 56.1, 60.3 → 59.0 | No: it needs a second build, or a generated profile of 1.5 MB in the repository |
| Huge pages for the heap | 92.5 → 81.3; 12 servers in turn: 115 → 103 | No: see below |
| Huge pages for the code (`MADV_COLLAPSE`) | 59.6 → 62.1, 59.0 → 62.2 | No |
| One connection per pair of servers instead of two (12 servers) | 103 → 103, 108 → 107; system time 31.9 → 28.3, 32.4 → 29.7 | No: 2% in all, and a peer's claim instead of the map would decide who receives a message |
| A write buffer of 16 MiB instead of 4 | 71.1 → 72.6; all threads 146 → 145 | No |
| Fewer row writes for directory times (`98de043`, 12 servers) | 123 → 129, 118 → 118 | No |

## Rows

An operation of the mix writes 6.2 rows, and three replicas apply each.

- **Followers sorted rows that they never read.** `WriteBuffer` now appends, and sorts a table at its first read. A follower
  leaves that to the background job, and a leader never sorts its intents and client records. Applying entries fell from
  11.6% of the thread to 3.5%, and 2.5% moved to the reads. A put and a later deletion now both count towards the buffer's size.
- **The leader searched a tree of pending rows and then a cache of 4,096 to 8,192 rows.** That cache had shown no gain because
  it was too small: 1,536 workers use about 20,000 rows per shard. `RowCache` is one hash table of 32 MiB for both, and sorts
  pending rows only for a scan of their table. Point reads of RocksDB fell from 6.9% to 0.7-2.4%. Of 0.7 misses per operation,
  all that were counted were absent rows. An idle shard empties the table.
- **Directory times** cause a fifth of the row writes: each publication rewrites the range and deletes a queue row that the
  next change puts back. Keeping the queue row for a second saved no measurable time, probably because those rows are hot.

## Huge pages

With `thp:always` an idle server took 96 MiB instead of 38. So `460f934` enabled huge pages only while a process used a fifth
of a core, and `98b7fef` also collapsed the earlier heap (62.7 → 59.6, 61.0 → 59.0). The p99 had not been looked at: on this
virtual machine a fault of a huge page stalls its thread for 2-20 ms, and the p99 through mounts rose from 6.3 to 8-11 ms.
Both were removed. `MALLOC_CONF=thp:always` remains for a cluster that needs only throughput.

## Costs

A server at the peak has 262 MiB resident instead of 211. A new one has 36 MiB instead of 38; after 10 s at 4,000 operations
per second on four servers it had 114 instead of 86, and 75 s later 68 instead of 90 (one run). The binary grows from 28 to
39 MB, and a security update of RocksDB, protobuf or jemalloc needs a rebuild. OpenSSL stays a shared library.

## What limited it then

[socket-thread.md](socket-thread.md) and [key-value-store.md](key-value-store.md#compactions) continue this work.

Shares of the protocol threads at `878306b`, 113,000 operations per second under `perf`:

| Part | Share |
|---|---|
| `send`, `recv` and TLS | 15%, 5% and 7% |
| Polling, on the servers that are not saturated | 8% |
| Row reads, proposals, scans, applying | 7%, 6%, 5%, 4% |
| Protobuf's own code; the allocator; `memmove` (these overlap with the rows) | 13%; 4%; 5% |

No function of hlfs exceeds 3.4%. The same work takes 60 us with 3 servers: with 12, a listing, a grant and an `rmdir` reach
12 shards, and each server divides its messages among 38 connections. Fewer shards per directory and fewer client connections
are the next steps. The background threads add half as much again as the protocol threads: 24% for writing buffers to the
memtable, and 25% for flushes and compactions. Debian's RocksDB has its assertions enabled.

Through mounts, at 17,000 operations per second and before busy polling, the protocol threads took 251 us of user time and
167 us of system time per operation. Batches are single messages there, and `send`, `recv`, `epoll` and TLS are 45% of it.
