# The tail of a growth

## Problem

At 120 → 160 machines the growth took 163 s against a limit of 57 (one run of `24c3b458`). The samples of that run showed four causes.

| Cause | Measurement |
|---|---|
| A starved new server | With 34% of its CPU time stolen, it was 15% idle throughout. It received 6.3 GB and sent about 4 GB, at 47 and 26 MB/s in the first minute; the median server had 80 and 53. The precopy ended on half of the new servers after 97 s, and on this one after 120 |
| The publication | 5 s after the last block, because the map's leader polls 32 servers per second |
| The files that were created during the precopy | They moved after the publication, while the new servers received 5-13 MB/s. The moves took 37 s |
| Probes | 2,300 requests waited for transfers, and their senders probed the followers. That was 460 of a new server's 1,900 messages per second |

A growth of 6 to 8 such machines had moved 4.5 MB/s per new server beside idle links.

## Method

One machine with many other jobs could not rank these changes, so the figures are from the simulator. A message takes 0.3 to 5 ms, and a server sends and
receives 250 MB/s together. There are no stalls of processes, and CPU time delays nothing, so **the simulator cannot show a cost in the mutations' p99 that comes from processors.**

```sh
simulated_growth --preload 0 --large-share 0.06 --machine-mb-per-second 250 --delay-us 300 5000 OPTIONS
# Small, without a precopy:
--servers 6 --added-servers 2 --clients 6 --workers 150 --rate 1000 --archive-mb 1900 --minimum-precopy-bytes 999999999999
# Large:
--servers 30 --added-servers 10 --clients 10 --workers 800 --rate 1500 --archive-mb 24000 --minimum-precopy-bytes 0 --starved-servers 34
```

A temporary build had a switch for each change. To save time and memory, it left the archived files empty that do not move, wrote zeros, had no cache of recent blobs, and
omitted the final fsck.

## The link's window

The window compared the second fastest of 16 segments with the lowest delay ever seen. The delay of a path through several busy threads is a sum, which is rarely near its
minimum. So the window stayed at two segments. The small growth reproduces that: 5.2 MB/s per new server. Lists are seeds 1 to 3.

| A segment is fast within | Duration, s | Mutation p99 in the growth, ms (56-60 before it) |
|---|---|---|
| 1 ms above 1.25 times the lowest delay, as before | 51.1, 44.4, 50.1 | 57, 60, 57 |
| That plus the excess of the fast segments at the minimum window | 21.6, against 44.8 (one seed of an earlier load) | 56, against 56 |
| 1 ms, or the median excess at the minimum window | 17.0, 12.3, 17.5 | 58, 60, 57 |
| **The same, measured again by probes** | 14.0, 10.3, 12.4 | 57, 62, 58 |

- Without probes, the noise was measured only at the start, when each flow's lowest delay was still high. A unit test's link then stayed at 25%; it had 12% before, and has over 80% now.
- The noise replaces the 1 ms instead of adding to it, because [an earlier series](rebalance-pacing.md#separate-machines) found that the p99 follows the rate on quiet machines. Where the median
  excess is under 1 ms, nothing changes. That series took the jitter at the current window, which rises with the window itself.
- The queue of clients' payloads also delays segments. So an adjustment with more of those bytes than background bytes does not count as noise, and the noise is bounded by the current spread.

## The precopy

Each row is one run, so a difference of a second means nothing. In the second column of results no server is starved for good: every 4 s another one has 50 MB/s. That load had 400 workers.

| Changes | One starved server: published, idle, s | Starved in turn |
|---|---|---|
| Only the window and the polls | 30.3, 32.5 | 24.7, 27.4 |
| All | 21.8, 23.4 | 23.8, 24.8 |
| All, but a lagging server keeps its leaderships | 28.6, 30.8 | 23.3, 24.8 |
| All, but a destination's window starts at its minimum | 21.2, 23.4 | 28.4, 29.4 |
| All, but one scan only (in the second column, also claims that wait for admission) | 21.2, 23.4 | 23.8, 25.4 |
| All, but the transit limit serves in the order of arrival | 20.7, 22.3 | 23.8, 25.4 |

The mutations' p99 in the growth was 56-59 ms in every run. The starved server must receive 2.1 GB, which takes 17 s.

**A lagging server leads no shard.** It gains 7 s of 31, and nothing when the starvation lasts only 4 s. A server compares the precopied bytes of the shards whose blobs it holds with those of the shards
of which it is only a metadata member. It has the rows of both, so this needs no message and survives a restart. With three voters there is nothing to compare with.

| Alternative | Why it was not built |
|---|---|
| Declare the server slow | Its leaders would then send its blobs to substitutes, and it would fetch them later: more work in total |
| Compare current rates | At the end, every server that has finished would look slow, and give its shards to the last one |
| Publish the table before the last shard has finished | Files would change their server during the precopy |
| Each holder fetches from the source | The old servers, which set the clients' latency, would send three times as much |

Without a margin in bytes, three healthy servers counted as lagging in the first 3 s. The margin is 8 MiB per shard.

**The destination's first window** is 2 MiB. The send window of a starved server had needed 5 s to grow from 128 KiB, and other transfers waited behind its requests. One of the two runs shows a gain.

**Later scans** shorten the time after the publication by 0.6 s in both runs, of 2.2 and 1.6 s, and the whole growth by 0 and 0.6 s. Only 30 to 40 new files were that long-lived here. In the run on 160 machines they were about 3% of the bytes, and
took most of the moves' 37 s. The cost is the copies of files that are deleted before their move. A shard stops scanning once it has sent as much as it loses.

**Polls** of the servers that still precopy, four times per second, moved the publication from 19.7 to 18.0 s on 40 servers, with the window's change in the same run.

**Probes** for a request that waits for a transfer come every 3 s instead of every 200 ms. A test counted 2,948 refusals in 9 s before, and allows 216. Such a request notices a silent leader up to 3 s later.

### Not adopted

- **A fair transit limit.** The destination with the fewest bytes in transit was next, and the scan ran 512 blocks ahead. The guess was that a slow destination's requests block the others, and on 160 machines healthy
  servers were indeed up to half idle. But the slowest server determines the end either way: 1.1 s worse in one run, and 0.6 s better in the other.
- **Claims without admission.** A move whose blobs are precopied skipped the destination's queue. The real transfers determine the end, and no run showed a gain of it alone.

## On 160 machines

One run each of `24c3b458` and `f0c36e30`, which also has other changes. Neither had a wrong answer.

| | Before | After |
|---|---|---|
| Growth, s (its limit) | 187 (59) | 120 (52) |
| Of that, after the publication, s | 47 | 19 |
| `stage_rows` after the publication | 1.5-2 s in the earlier run | 6-10 ms |
| `NotLeader` refusals per second | 15,000-20,000 in the earlier run | 1,400 |
| `tail_time_share` | 0.31 in the earlier run | 0.32 |
| Precopied bytes that no move claimed, GB | 1.4 in the earlier run | 2.7 |

**The growth takes 2.3 times its limit, and the tail's share is unchanged.** The median new server received 75-98 MB/s until second 54, 28 from second 78 and 12 from second 84; the table came at second 101.
Several of the last sources had gained leaderships from slow servers. A new leader repeats up to 5 s of its predecessor's scan after a start delay of up to 2.8 s, but that was not shown to be the cause.
The moves then wait for the scheduler (`client_latency`), whose window counts batches that spend most of their time in the network.

## A shared disk: not solved

The scheduler admits a move, but not its blobs, and the disk's pacer always allows each server one chunk. The attempt gave that pacer a duty cycle: beside mutations, it fell to a fifth while a chunk took over 3 ms plus four
times the lowest latency.

The workflow benchmark grew 9 servers to 12 on one `hard_disk_mock` with 200 MB/s. Each row is one run, at a load average of 170 to 330 on 32 cores, which also delays that emulated device.

| Pacer | Preload, MB | p99 of a sync, steady → growth, ms | Mutation p99 in the growth, s | MB/s per new server |
|---|---|---|---|---|
| Unchanged | 900 | 28 → 1,036 | 14.3 | 3.8 |
| Delays of up to 50 ms | 900 | 24 → 873 | 13.2 | 4.8 |
| Unchanged | 600 | 31 → 999 | A miss | 4.1 |
| Delays of up to 500 ms, until 10 s after a mutation | 600 | 36 → 452 | 6.0 | 3.3 |
| The same, down to a twentieth, from twice the lowest latency | 600 | 155 → 220 | 6.0 | 0.7 |

Two more runs of the last two variants exceeded their timeout. Every variant that lowered the latency also lowered the rate, and none came near the steady state, so none was adopted. On the machine's real disk, six shared cores were the limit, and
the first variant changed nothing (162 and 164 ms).

The second row shows what else loads the device. Followers that were late got 155 substitute copies for 224 fetched blobs, and for 12 s the device mostly read, probably to verify the holders' copies before those were removed. The new servers' replicas also
wrote 695 checkpoints. A move that waited for a late follower instead of writing a substitute would remove the first part.
