# The order of a sequential writer's requests

**Problem.** A client sends the requests of one file in parallel, and each committed once its blob was stored. The last one is the
smallest, so it usually committed first and set the final size. Another client then read zeros, and a crash of the writer left a file of
the full size with a hole, which a size check or a resumed transfer accepts. Files above 4 MiB always had this; the early requests of
1 MiB extended it to every file above 1 MiB. A review found it. The history checker could not, because its clients close the file after each write.

| File size | Zeros when the size became final | Zeros after the writer's crash |
|---|---|---|
| 1 MiB + 100 bytes | 1 MiB | 1 MiB |
| 3 MiB + 50,000 bytes | 3 MiB | 1 MiB |
| 8 MiB + 50,000 bytes | 8 MiB | 5 MiB |

| Option | Cost | Result |
|---|---|---|
| The client sends one request at a time | The links and the disks no longer overlap | Not built |
| **The home stores the blob, and then waits until the size reaches the offset** | No round trip: the entry is proposed directly after its predecessor's | Chosen. No zeros at any of these sizes |

A request that has waited in the client fails if another write of the file has failed meanwhile.

## Writes after a gap

At first only adjacent writes were ordered, so a writer that skipped a range [exposed the later range first](bugs/later-write-is-visible-first.md). In a first version, a write beyond the size
waited in the client for the earlier writes between the size and its offset. That cost one commit's latency per gap, also on a slow network.

Milliseconds from `open` to the end of `close` on a mount, in three alternating runs on four processors, at a load average of 100 to 240 on 32:

| Writes | Disk, before | Disk, after | tmpfs, before | tmpfs, after |
|---|---|---|---|---|
| 1,000 of 4 KiB, ascending, with gaps of 4 KiB | 723, 940, 607 | 2,201, 2,360, 1,976 | 531, 714, 922 | 1,140, 1,126, 1,288 |
| 64 of 1 MiB, ascending, with gaps of 1 MiB | 290, 403, 278 | 782, 791, 762 | 253, 357, 480 | 810, 890, 848 |
| The first row's, in random order | 548, 774, 553 | 555, 702, 540 | 522, 784, 795 | 967, 809, 743 |
| 64 of 1 MiB, adjacent | 276, 451, 237 | 255, 290, 251 | 221, 423, 360 | 361, 283, 419 |

The last two rows are within the noise. [Named predecessors](#named-predecessors) have replaced this version.

## Writes within the size

These were concurrent, up to 64 for a file. In a first version each waited for the commit of the previous one, at the costs below. Now a request names its predecessor, and the home
orders them. On tmpfs at a load average of 55, the first row then took 284, 281 and 288 ms instead of 272, 281 and 331, and the second 343, 346 and 358 ms instead of 347, 390 and 366.

Milliseconds on a mount, in three alternating runs with three servers on one disk and four processors, at a load average of 270 to 350 on 32:

| Writes | Before | After |
|---|---|---|
| 1,000 of 4 KiB, at random offsets | 376, 554, 946 | 3,309, 4,060, 3,005 |
| 128 of 1 MiB, adjacent, within the size | 578, 975, 1,617 | 1,749, 2,607, 1,564 |
| A SQLite transaction that changes 100 pages (median) | 136, 237, 307 | 335, 799, 436 |
| 128 of 1 MiB that extend the file | 528, 1,153, 879 | 440, 989, 3,291 |
| Create, write 4 KiB, close, rename, link, `stat` (median) | 11.0, 13.7, 16.3 | 10.0, 15.5, 16.2 |

The last two rows send the same requests as before. On tmpfs, the first two took 1.3 to 2.3 and 1.6 to 2.1 times as long.

## Named predecessors

A tester model found that the waits in the client made `hlfs put` of a sparse file 11 times slower than release 0.3.0, at a round trip of 5 ms. Now each request has an id, and names
that of the previous unanswered one. The home proposes it once that one is its client's last proposal for the file, which the leader keeps in a bounded cache. If the predecessor is neither there nor running, the home refuses.

| Option | Result |
|---|---|
| Name the predecessor's end, and wait for the size | Not built. The size proves nothing about a write within it, or beside another writer |
| Keep the last id in the inode | Not built. It needs one for each writer, and saves only a repetition after a failover or a move |
| A write that has confirmed its sender releases its reservation while it waits | Small and large writes get their answers on different connections, so they confirmed again and again: 40 round trips for 60 writes beside a reader |
| **It confirms together with its predecessor, and keeps the reservation while that one has its own** | Chosen: 7 round trips. A snapshot's marker ends the reservation |

A successor uses its predecessor's connection, and waits for transfer budget if that one does, so that both start in order. A large write waits in the client for a predecessor on the control connection.
A refusal also refuses all successors, so after one refusal a large write waits for its predecessor's reply, and a small one after two. Writes with a mask have no id.

Seconds at a round trip of 5 ms, in three alternating runs with three servers on tmpfs and four processors, at a load average of 48 to 124 on 32:

| Writes | Release 0.3.0, unordered | Waiting in the client | Named predecessors |
|---|---|---|---|
| `hlfs put` of 1,000 extents | 0.55, 0.46, 0.50 | 8.07, 7.71, 7.90 | 0.45, 0.50, 0.47 |
| Python, 1,000 of 4 KiB with gaps | 0.46, 0.41, 0.41 | 8.65, 7.95, 7.70 | 0.48, 0.43, 0.40 |
| Mount, the same | 0.66, 0.32, 0.42 | 7.72, 7.87, 7.72 | 0.39, 0.42, 0.37 |
| Mount, 1,000 of 4 KiB at random offsets within the size | 0.42, 0.27, 0.32 | 8.56, 8.79, 7.65 | 0.29, 0.30, 0.26 |
| Mount, 64 of 1 MiB, adjacent, within the size | 0.27, 0.20, 0.26 | 0.73, 0.48, 0.40 | 0.31, 0.28, 0.23 |
| Mount, 64 of 1 MiB that extend the file | 0.26, 0.23, 0.23 | 0.45, 0.27, 0.23 | 0.25, 0.24, 0.21 |
| Another mount opens and reads 60 buffered writes; the writer's round trip is 400 ms | 1.6, 1.6, 1.6 | 66.5, 66.4, 66.4 | 2.2, 2.2, 2.2 |

In two runs without a delay, 4 to 40 concurrent random writers took 0.96 to 1.11 times as long as with 0.3.0, also beside a reader, and 1.16 times across the kill of a server.
In `WritePatternTest`, 60 writes take 3 to 5 round trips instead of 121 or 122, and beside a reader 4 to 7 instead of 181 or 182. The campaign's clients never have two writes of a file in flight.

## How long the home waits

A waiting request holds transfer budget, which its predecessor may need. That predecessor may also have failed, or been truncated.

| Option | Result |
|---|---|
| A timeout of 1 s, after which the client repeats the request | With 60 mounts that each write 48 MiB over 500 Mbit/s, nearly every request timed out once: 109 s and 2.02 times the necessary traffic |
| Also overlap only below twice the acknowledged size, and not after a write of over 500 ms | 50 s and 1.03. A client's first file in a sudden overload could still repeat 3 MiB, and every stream started slowly |
| Release the budget and keep the blob, so that the repetition needs no payload | Not built. The leader keeps a blob's content in memory until its entry is applied, so the memory would have no bound |
| A longer timeout | Not built. The queue of 3,000 clients outlasts any timeout that is acceptable after a truncation |
| **Admit a file's requests in order, and wait only for a predecessor that is running** | Chosen. It has no timeout and no heuristic. Eight simulated writers on 100 Mbit/s cause 1.005 times the traffic |

The concurrent writes of one file share a connection, whose claims a budget admits in order. An upload also waits for credit if its
predecessor may still need some, or its payload would overtake. A running predecessor needs only the replication class, so the wait
ends. Without one, the home refuses at once, and the client repeats the request after the predecessor's reply. That takes a failover, a move or a
failure, such as a fenced write.

A short last request now travels on that connection too. It used to wait in the client, for two more round trips. The cost is that one
thread of the leader decrypts a whole stream; its copies for the followers still use up to four connections each.

The timeout was also suspected of the low goodput of `benchmarks/overload.py write`. That was wrong: its files are single requests
([flow-control.md](flow-control.md#writes-at-ten-times-the-workers)).

## Small writes behind uploads

A tester model mixed writes of 4 MiB with small ones on an uplink of 100 Mbit/s. A small write that names a predecessor queues behind its payload, but expired after 2 s like any small request, and all its successors were
refused: 1.7 to 2.0 times the necessary traffic. Every write with a predecessor is now renewed, and confirmed on the control connection.
`SmallWritesBetweenUploadsOnASlowLinkAreSentOnceBesideAReader` took 10.7 s before, for a transfer of 5.4 s.

The same tester then wrote 60 scattered records of 4 KiB to each of 200 files. Up to 64 small requests of each file were in flight, and expired in the connection's queue: 131 s and 9.9 times the traffic at 30 Mbit/s.
Release 0.3.0, which sent them unordered, collapsed too. A client now has at most 512 KiB of small writes in flight behind predecessors; the others wait for their predecessor's reply.
`ScatteredSmallWritesOfManyFilesAreWrittenAtTheRateOfTheLink` timed out before.
