# Scale

What broke on separate machines, and what was changed. [figures-scale.md](figures-scale.md) has the figures and the
hardware. Every figure here is one run. The machines differ by a factor of two and from start to start, so only large
differences mean anything.

## Machine size

With one core per server, 200 operations per second per server with 5% large files took about 90% of the CPU. The server
used about 35% of the core; the rest was the network tunnel, the loop device and stolen time. All later runs used two
cores or more.

## The destinations saturate

The first growth from 120 to 160 servers was correct, but its p99 rose from 69 ms to 1,507 ms, at 643 MB/s. The old
machines stayed at half of their CPU. The new ones received 63 MB/s and sent 43 MB/s, and a create took 52-359 ms on
average there against 37-41 ms on old ones. The only throttle was at the source, which saw its own normal latency. Even at its
minimum, three sources kept one transfer each running to every new server.

`ArrivalThrottle`, since [replaced](rebalance-pacing.md#one-throttle), admitted blob copies at the destination. A new shard has never seen its latency without arrivals, so each
request carries the source's usual 90th percentile as the reference. The window is a number of concurrent transfers, or
below 1 a duty cycle.

| Servers | Latency factor, minimum window | p99 before | p99 during | MB/s per new server |
|---|---|---|---|---|
| 120 → 160 | No throttle at the destination | 69 ms | 1,507 ms | 16.1 |
| 36 → 48 | 1.25, 0.1 | 34 ms | 49 ms | 9.5 |
| 36 → 48 | 1.5, 0.3 | 41 ms | 62 ms | 15.2 |
| 120 → 160 | 1.25, 0.15 | 115 ms | 154 ms in the first 60 s | Unfinished after 157 s |
| 120 → 160 | 1.25, 0.25 | 127 ms | 152 ms in the first 60 s | 9.9 in the middle, 3.8 over all 234 s |

The second setting was 60% faster and just missed the limit of 1.5 times. In the run with 0.15 most new machines had
finished after 90 s, and a few with much stolen time continued: a machine that is slower than the sources never reaches
their latency, so it stays at the minimum. It kept 1.25 and 0.25, which did not remove that tail. Not tried: a reference that a destination measures
itself, during pauses of the arrivals.

Wrong guess: the join took 13 s in the first run, which looked like a cost that grows with the server count. It took
0.4-0.6 s for 12 servers and 2.4 s for 250 later. One machine's links were down around that time.

## A collapse at 750 → 1,000

On 200 machines with 4 cores and 5 servers each, at 100,000 operations per second and about 65% of the CPU, the join
started a collapse. The clients' traffic fell to a tenth, the old servers' traffic rose by half, and shards elected about
49,000 leaders in six minutes. It did not recover. The simulator had not shown this, because it has no CPU time.

The code had three kinds of work that sent more messages as latency rose. They were found by reading, not measured one by
one, and were changed together:

| Work | Before | After |
|---|---|---|
| Handoffs, each with intents on about 20 shards | 64 at a time per shard; at least 5 per second whatever the latency | 4 at a time; the minimum rate falls to a quarter above 1.6 times the usual latency |
| Probes for a new leader | 10 per second for every shard with a request older than 200 ms | At most 8 in progress per process, and one per member |
| Queries of a transaction's outcome | 5 per second for every intent older than 200 ms | The interval doubles up to 2 s while the coordinator answers "running" |

The repeat ran on smaller machines, which were already at 82% before the join. It elected 207 extra leaders and finished
in 54 s without an error, with a p99 of 14 s. The first configuration was not repeated. The simulator has no CPU model, so
`OverloadTest` and `LeaderTrackerTest` stall the work instead, and bound each of the three counts.

## Narrow layouts, batched handoffs and a new throttle

[grants.md](grants.md) and [rebalance-pacing.md](rebalance-pacing.md) have the changes. The growth from 120 to 160 servers
measured them only together, with everything else between the two commits, and on different machines.

| | `707edeb` | `6b69f8c` |
|---|---|---|
| p99 before → first 60 s | 115 → 154, 127 → 152 ms | 96 → 75, 55 → 59 ms |
| p99 of the worst second | 496, 348 ms | 129, 88 ms |
| Migration | Over 157 s, 234 s | 97 s, over 179 s |
| Only large files: p99 before → during; migration | 236 → 1,589 ms; 44 s | 238 → 238 ms; 46 s |
| Peak of 160 servers | 160,000 per second | 277,000 |

## Open

- **The tail of a migration.** In one run 95% of the files took 52 s and the rest 45 s. In the other, three shards had 41
  files left after 179 s, at 2 files per second. Slow machines at the minimum window reproduce it in the
  simulator ([rebalance-pacing.md](rebalance-pacing.md#moves-that-stopped)); the fix has not run on separate machines.
- **Throughput per server still falls with the server count**, to about 60%, although messages per operation hardly rise.
  A connection probably carries fewer messages per packet.
- **A bulk upload can starve on the slowest server.** 3,000 workers wrote files of 1-4 MiB in a closed loop. In one of four
  such loads on 120 servers, requests to one shard exceeded the bench's 60 s timeout on 6 of 30 clients. The client repeats an upload
  after 10 s, which probably adds to the queue. The default timeout of the library is 5 minutes.
- **Names go first.** With 7.5 million files on one shard and 64 concurrent handoffs, only about 50 files per second moved
  during the first two minutes, while 3.1 million names were handed off.
- **1,000 processes on one machine** did not survive the join, even at 1,000 operations per second: the load average
  reached 1,476 and 535 operations timed out. The cluster recovered without help. The cause was not measured; all servers
  share one disk, and the data directories grew from 0.5 to 9.9 GB for 110 MB of files.
- **Connections cost memory.** A server with 2,000 connections had 105-114 MB.

## Harness mistakes

- Servers were emptied one by one while others with the same keys still ran. These adopted the empty servers, as they
  should. Stop all servers first.
- A restart right after `kill -9` found the data directory still locked, by a process with 850 MB that was exiting.
- The commands after the collapse had been queued without a check, and each ran into its timeout.
- 22 of the 30 reports of the last headline run were deleted before they had been copied.
- A window began 10 s after the setup, just when the setup's renamed files moved. That tripled the moves per operation.
- A timeout ended `distributed_growth.py grow` in the tail of a migration, and its samples and counters were lost.
