# One scheduler for each server

## Problem

Each shard had one throttle for handoffs and one for moves, and used an eighth of their windows. They began at duty cycles of 0.25% and 0.5% and grew by at
most 5% in 100 ms, from the few mutations of one shard. So a short growth consisted mostly of pauses of up to 2 s, after a random start delay of up to 1.6 s.
One reader made a growth 9 times slower, and a shard could not use the share of one that had finished.

## Design

| | Throttles | `BackgroundScheduler` |
|---|---|---|
| Feedback | The mutations of one shard | Those of all shards that the server leads |
| Window of a server: minimum, start, maximum | 0.06, 0.06, 5 | 0.05, 0.5, 4 |
| Change in 100 ms: no slow mutation, only slow ones | 1.05, 0.55 | 1.16, 0.26; less with under 10 mutations |
| With reads alone | 1.05 | 2 |
| Longest pause; timeout of a stalled batch | 2 s; 1 s, for one shard | 100 ms; 250 ms, for all shards |
| A batch | Any 16 moves of a shard | Up to 16 with the same presumed destination |

The threshold of a slow mutation is unchanged. The constants come from this reasoning and were not tuned. Batches start in the order of arrival. A priority for the
longest backlog was not built, because the others get the share of a shard that has finished. Blobs remain with the schedulers of the link and the disk, so
faster moves can raise the latency on a shared disk.

## Measurement

### One machine

The main job as in [five-voter-figures](five-voter-figures.md), with five voters, in three alternating runs.

| | Throttles | `BackgroundScheduler` |
|---|---|---|
| Mutation p50 in the growth, ms | 10.8, 9.0, 8.2 | 21.0, 24.3, 9.6 |
| Mutation p99 in the growth, ms | 64, 54, 102 | 459, 520, 61 |
| Mutation p99 before it, ms | 55, 13, 14 | 647, 19, 13 |
| Duration, s | 9.4, 9.3, 9.2 | 17.9, 15.6, 5.0 |
| Moved files per new server, MB/s | 20.8, 21.1, 21.3 | 10.2, 12.4, 42.1 |
| The last 5% of the bytes, share of the duration | 0.23, 0.27, 0.25 | 0.11, 0.11, 0.09 |

One run doubled the rate at the same p99. In two, the rate halved and the p99 was half a second. The first of those was already slow before the growth.
All 16 servers share one disk, and the guess is that a faster start saturates it; nothing recorded the disk's latency. The workflow benchmark now
reports it as `disk_sync`, but this series was not repeated.

### Separate machines

12 → 16 servers on machines with 2 cores and their own disks, whose hosts took 9-19% of the processors. No run had an error.

| `--preload-mb` | Build | Moved files per new server, MB/s | The last 5% of the bytes, share of the duration | Mutation p99, steady → growth, ms |
|---|---|---|---|---|
| 1000 | Throttles | 21.4 | 0.42-0.46 | 344 → 524 |
| 1000 | Scheduler | 28.5 | 0.29 | 162 → 244 |
| 2600 | Throttles | 39.0, 35.0 | 0.31, 0.31 | 426 → 512; 231 in the second growth |
| 2600 | Scheduler | 46.3 | 0.17 | 174 in the growth |
| 2600 | Scheduler, and the three changes of [precopy-rate](precopy-rate.md) | 42.9, 39.2, 40.1 | 0.19, 0.15, 0.25 | 303 → 397; 492 and 397 in the other growths |

The scheduler shortens the tail, and the ratio of the p99s is about the same, so it was adopted. The steady p99s differ between the runs by as much as a growth adds.

With 6,000 empty files, a growth took 2.2 s without a client and 3.0 s beside one reader (one run).

### A scenario

`DeposedHandoffScenario` needed a new setup for it. That showed that five voters had disarmed the scenario: on five servers, every server is a member.

## The bottleneck in the status

Each shard counts its waiting steps by cause, and reports the cause with the most; the status shows that of the most shards. A queue forms in front of the bottleneck,
so one sample suffices and no time needs to be accumulated. `transfers` does not distinguish a link from a disk or a processor, because the source sees only one request.

## Open

- Only mutations give feedback. Under reads alone the window reaches its maximum within a second, so only that maximum protects their latency, which was not measured.
- With two destinations stopped, the other moves kept their rate. After their return, the last 1,800 files took 9 s, and 2 s with the throttles
  (one run each, on an overloaded machine). The cause is unknown.
- Rebuilds, scrubs, blob removal and orphan deletion do not use it. The removal of many blobs still delays the writes of a hard disk.
- A small file still has its own lookup, staging request and repair. One `StageRows` could carry several files, of which the destination accepts those with
  a local entry. A repair of local entries could share one log entry with the removal of its item.
