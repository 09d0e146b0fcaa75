# Replies to background requests without a round of heartbeats

**Problem.** [The profile](cheaper-followers.md) counted 0.14 rounds of heartbeats per call, at eight messages each with five voters. A sample of the requests behind them:
38% listed orphans, 23% asked for a transaction's outcome, and 39% were pings. The asking participant then ran a round of its own. Nearly all such queries concern
a commit marker, which lasts 3 s unless the same coordinator sends another prepare. So in a large cluster almost every parallel commit paid 16 messages for it.

**Decision.** The two replies need only the leader's lease, and the participant erases a marker without a round.

| Reply | Why a deposed leader's is harmless |
|---|---|
| A marker may be erased | The marker proves that the provisional record has committed. Each leader of that or a later term refuses the query while it has the record or runs the transaction, so any other answer proves a durable decision. A leader of an earlier term always refuses |
| The participant's erasure | Both outcomes erase the marker, and the entry of a deposed leader never commits |
| A page of orphans | It has only applied entries, and the next page continues at its applied index. The lease bounds the delay |

A query about an intent keeps both rounds. `QueryOutcome.has_only_marker` tells them apart.

## Measurements

`workflow-growth` without growth, six servers at 167 calls per second each, two alternating runs. The old build is `eb74236`; the new one also has other changes of that day.

| Per call | Old | New |
|---|---|---|
| Rounds of heartbeats | 0.12, 0.13 | 0.04, 0.04 |
| Messages received | 10.8, 11.1 | 10.5, 10.6 |
| Of these, from other servers | 7.0, 7.0 | 6.3, 6.3 |
| CPU time of the servers, µs | 837, 975 | 1,013, 1,053 |

The saving is a tenth of the messages between servers, and 6% of all. **No gain in CPU time was shown:** the load average was 196 to 326, and a server that waits for a processor batches more.
The two changes were not measured separately on real processes.

`simulated_growth --servers 12 --added-servers 4 --clients 8 --workers 256 --rate 2000 --preload 3000` with only this change went from 12.99, 12.90 and 12.94 messages per operation
to 12.82, 12.77 and 12.83, with the same latencies. Its steady window of 3 s ends before most markers expire.

## Not built

- **Rounds that wait for the next append or heartbeat.** They would keep the proof, but delay an idle shard's reply by up to 300 ms, and add a second kind of round to the Raft core.
- **A second resolve instead of the query.** It would cost two messages for every transaction, also at a load at which later prepares erase the markers.
- The pings are probably the clock checks of mounts that have seen only their own machine, and would then not occur on separate machines.
