# Bounded steps

Three bugs had one cause: a handler read a number of rows that the user controls without returning to the event loop. The stall deposed its leader, and the retry stalled the successor.
[overload.md](../docs/internals/overload.md#bounded-steps) lists the bounds.

## Enforcement

| Option | Result |
|---|---|
| Every scan returns a continuation | Rejected. Most callers read one row or a few, and several run while a transaction is applied, where they cannot suspend |
| End the server at a long scan | Rejected. A stall is better than an exit that repeats at each start |
| A row limit for each scan, which simulations assert and servers count; `scan_page` for long work | Chosen |
| A time slice for the events of a partition | Rejected. Raft's messages wait in the same queue, and a simulated clock does not advance |
| A budget of row bytes for the requests that a shard starts in one iteration | Chosen. It covers only the work before a handler's first suspension |

## The size of a step

The first guess was that a step only has to be far below the 0.9 s of an election. That was wrong: a server whose steps keep taking over 8 ms counts as slow and transfers its
leaderships, and the work follows the shard to the next server.

Three servers, a mount and the clients shared three cores of a busy machine. The file had 1,000 bytes in each of 400,000 blocks, and a snapshot. Each cell is one run, with the duration,
the longest `stat` of an unrelated file, and the leader changes.

| Operation | Before | Pages of 1,024 rows, 1,024 blocks per entry, 4 MiB per iteration | 256, 256 and 1 MiB; cached bucket sizes |
|---|---|---|---|
| Truncation to 60% | 2.0 s, 0.48 s, 21 | 1.7 s, 0.18 s, 9 | 1.8 s, 0.04 s, 0 |
| The next write, which waits for the deletion | 7.2 s, 0.29 s, 0 | 4.3 s, 0.23 s, 12 | 4.7 s, 0.07 s, 0 |
| A hole through the other 240,000 blocks | Not run; 40,000 larger rows took 63 s, 1.0 s, 213 | 13.2 s, 0.57 s, 50 | 16.1 s, 0.08 s, 0 |
| 500 threads create names in a full bucket | 102 per second, 2.4 s, 178 | 102 per second, 0.8 s, 33 | 5,500 per second, 0.5 s, 0 |

The cost: the blocks of a truncated dense file now take one log entry per GiB instead of one per 120 GiB, and a write to that file waits for them. That was not measured.

## The allocated bytes of a truncation

The entry that sets the size must also set `allocated_bytes`.

| Option | Result |
|---|---|
| Subtract the bytes as the queue deletes the blocks | Rejected. Other clients would see intermediate values |
| Count in steps, and restart after a write | Rejected. A busy writer would starve it |
| Count in steps, and delay the writers | Rejected. Waiting writes hold the server's transfer budget |
| Count in steps, and add the difference of each write to a counted block | Chosen. The count outlives its request, which expires after 2 s |

A dense file needs no count, and of a sparse one only the shorter part is counted.

## Open listings

| Option | Result |
|---|---|
| Drop the oldest snapshot beyond a budget | Rejected. That listing would fail with `ESTALE` without any fault |
| Copy only the buffered rows of the range, and refuse new listings beyond a budget | No growth where the directory changes and no row is replaced. But where other files are overwritten, the server still grew by 5.6 MiB per listing, against 7.7 before and 1.3 without listings. The likely cause is the block cache, into which reads load the versions that RocksDB's snapshots keep |
| The same, but take the snapshot only before the directory's first change | Chosen. 1.2 MiB per listing in that case, as without listings |
