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

At first only adjacent writes were ordered, so a writer that skipped a range [exposed the later range first](bugs/later-write-is-visible-first.md). Now a write beyond the size
waits in the client for the earlier writes between the size and its offset. That costs one commit's latency per gap, also on a slow network.

Milliseconds from `open` to the end of `close` on a mount, in three alternating runs on four processors, at a load average of 100 to 240 on 32:

| Writes | Disk, before | Disk, after | tmpfs, before | tmpfs, after |
|---|---|---|---|---|
| 1,000 of 4 KiB, ascending, with gaps of 4 KiB | 723, 940, 607 | 2,201, 2,360, 1,976 | 531, 714, 922 | 1,140, 1,126, 1,288 |
| 64 of 1 MiB, ascending, with gaps of 1 MiB | 290, 403, 278 | 782, 791, 762 | 253, 357, 480 | 810, 890, 848 |
| The first row's, in random order | 548, 774, 553 | 555, 702, 540 | 522, 784, 795 | 967, 809, 743 |
| 64 of 1 MiB, adjacent | 276, 451, 237 | 255, 290, 251 | 221, 423, 360 | 361, 283, 419 |

The last two rows are within the noise. Not built: a request could name the end of its predecessor, so that the home orders sparse writes as it does adjacent ones.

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
ends. Without one, the home refuses at once, and the client repeats the request after the predecessor's reply. That takes a failover, a move, a
failure or a truncation.

A short last request now travels on that connection too. It used to wait in the client, for two more round trips. The cost is that one
thread of the leader decrypts a whole stream; its copies for the followers still use up to four connections each.

The timeout was also suspected of the low goodput of `benchmarks/overload.py write`. That was wrong: its files are single requests
([flow-control.md](flow-control.md#writes-at-ten-times-the-workers)).
