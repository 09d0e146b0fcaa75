# The cost of five voters

**Problem.** In [the main job](five-voter-figures.md), servers need 6.2 to 7.3 cores with five voters, and 3.9 to 4.4 with three.

**Decision.** Every entry still goes to all followers at once. Delaying two of them saves a quarter of the syncs, but raises the mutations' p99 by a fifth, and that is the
main job's figure. Only [rounds of heartbeats that proved nothing](unconfirmed-cleanup-replies.md) were removed.

## Profile

`workflow-growth` without growth: seven servers and two mounts on four processors, 1,200 calls per second, one run. A call cost the servers 1.17 ms, 1.01 of it in the event loops.

| Per call | Count | | Share of the samples | % |
|---|---|---|---|---|
| Messages received | 11.3 | | `send`, with the delivery over the bridge | 14.6 |
| Of these, from clients; each read sends three | 4.2 | | `epoll_pwait2` and the context switch | 11.1 |
| TCP segments sent | 15.5 | | OpenSSL | 10.0 |
| Log syncs | 2.05 | | `io_submit` | 6.5 |
| Wakeups of the event loops | 6.5 | | `recv` | 5.4 |
| Rounds of heartbeats | 0.14 | | Ticks | 3.8 |
| Batches of entries (another run) | 0.56 | | Applying entries, on all replicas | 1.6 |
| Of these, with only deferred entries | 0.10 | | Serializing and queueing Raft messages | 1.0 |

No function of hlfs has 1%. The cost follows the messages, at about 100 µs each.

**Roofline.** A batch needs a majority: four messages and three syncs. All five voters take eight and five. With 0.56 batches per call, followers outside the majority cause at
most 2.2 of 11.3 messages and two fifths of the syncs. Reads cause about as many messages as batches do, and no change of the followers removes an attestation.

## Delayed appends (not adopted)

Commit `bca2dd1` has this design and its tests. The leader sends entries and rounds at once only to the two other blob holders, and to the metadata members every 150 ms or 32 KiB.
If the holders miss twice the mean commit latency, it sends to all until two batches are in time again. The quorum rule and the recovery do not change.

`simulated_growth --servers 12 --added-servers 4 --clients 8 --workers 256 --rate 3000 --preload 5000`, seeds 1 to 3, before the growth. The simulator has no contention for processors or disks.

| Variant | Messages per operation | Log writes | Mutation p50, ms | Mutation p99, ms |
|---|---|---|---|---|
| All followers at once | 11.52, 11.50, 11.50 | 2.61, 2.60, 2.58 | 1.38, 1.39, 1.38 | 3.97, 3.97, 3.94 |
| Delayed entries | 10.19, 10.24, 10.20 | 1.95, 1.94, 1.95 | 1.55, 1.55 (two seeds) | 4.74, 4.86 (two seeds) |
| Also no rounds for the metadata members | 10.10, 10.14, 10.09 | 1.93, 1.91, 1.94 | 1.57, 1.55, 1.55 | 4.86, 4.74, 4.86 |
| Also a deferral delay of 120 ms instead of 40 | 9.83, 9.89, 9.84 | 1.73, 1.73, 1.74 | 1.55, 1.55 (two seeds) | 4.61, 4.86 (two seeds) |

A commit then waits for the slowest of three disks, instead of the third of five. That pays only where the syncs themselves are the limit, as with all servers on one disk.

Three alternating runs on real processes, with five servers and 1,000 calls per second, had 10.2, 11.1 and 10.8 messages per call before, and 9.0, 7.2 and 9.4 after. At load averages of
144 to 173 their CPU times rank neither build: 731, 933 and 873 µs against 833, 678 and 860. Several of those runs fell behind their schedule.

## Not built

| Candidate | Reason |
|---|---|
| A commit index in other messages; one sync for all shards; followers that apply in batches | They exist already |
| Serializing an entry once | At most 1% |
| A longer deferral delay | A tenth of the syncs in the table above. But each step of a reclamation and of a transaction's cleanup waits for it, so it needs a third urgency |
| Delayed TCP acknowledgments on one-way connections | Four of 15.5 segments carry no message. Linux would still acknowledge every second message, and a large cluster has too few messages for each pair of servers |
| Heartbeats coalesced by server pair | See [many-groups](many-groups.md) |
