# Protocol threads

## Problem

A server had one protocol thread. With one shard it completed 17,000 operations per second on 2 processors and 20,000 on 8; with eight
shards, 10,800 on either. The target for 8 processors is three times the rate of 2. **It is missed:** the factor is 1.2 to 2.5.

## Options

| Option | Result |
|---|---|
| An event loop with its own log for each group of shards | Not built. The logs would depend on the processor count, and each has its own syncs |
| An event loop for each group, behind one that owns the connections and the log | Not built. Every message changes threads twice at any load, and the status, the supervisor and the disks become asynchronous |
| **One loop, which runs the waiting events of different shards in parallel and waits for all** | Chosen. Under a light load no second thread runs. Code that is not on the hot path stays single-threaded |

A server has 32 **partitions**, by shard id, or one with a single thread. Each has its timers, its router and its statistics. Requests, Raft messages,
log completions and the replies of participants are queued by partition. With at least 48 of them outside of the busiest one, a **parallel phase** runs.

## Results

`benchmarks/core_scaling.py`: three servers with eight shards each, on a virtual machine with 32 processors that ran nothing else, for 4 to 5 s.
Operations per second and server; each group of rows is one machine. Runs of one variant differ by up to a half.

| Workers, file size, disk | Variant | 2 processors | 8 processors | Factor |
|---|---|---|---|---|
| 1,536, 4 KiB, virtual disk | One thread | 10,788 | 10,812 | 1.0 |
| | 8 threads; 5 threads | | 15,729; 16,832 | 1.5; 1.6 |
| 768, 4 KiB, virtual disk | 8 threads | 11,370 | 22,130 | 1.9 |
| 768, 4 KiB, tmpfs | 8 threads; 4 threads | 14,355 | 25,140; 22,514 | 1.8; 1.6 |
| 768, 64 bytes, tmpfs | 8 threads | 22,840 | 32,475 | 1.4 |
| 768, 4 KiB, tmpfs | One thread | 19,614, 18,418, 13,282 | 24,502 | |
| | Replies in partitions, phases from 16 events, polling workers | | 23,356, 27,141, 31,705 | 1.2, 1.5, 2.4 |
| | The same from 4 events | | 20,798 | |
| 768, 4 KiB, tmpfs | Replies in partitions, from 16 events; **from 48 (kept)** | | 23,813; 27,538 | |
| 2,304, 64 bytes, tmpfs | Replies in partitions, from 16 events | 16,634 | 41,504 | 2.5 |

- **Polling workers** took 3.0 processors instead of 0.9, for no gain beyond the noise. Only the loop's thread polls, for the end of a phase.
- **Replies in partitions** were not measured alone. Before, the coordinators' work was about a tenth of the loop thread's serial time.
- **Twelve servers on 32 processors** neither gain nor lose: 186,468 and 160,955 with one thread, 180,504 and 168,847 with eight. They had one shard each.
- **Wrong guess:** the row cache. 1,536 workers reach only 15,455 with 256 MiB of it.

## What limits it

- **The longest job.** Phases took 0.35 to 0.45 s per second, of which their longest jobs took 0.29 to 0.39; all jobs together took 1.3 to 1.6. So a phase uses under
  four threads. The workload's most linked files are the likely cause.
- **Waiting.** The loop's thread is busy for 65 to 80% of the time with 768 workers. More workers fill that with 64-byte files. With 4 KiB files they halve the rate
  instead, at a p99 of 340 to 1,280 ms and with the loop half idle. That fits stalls of RocksDB's writes, but was not traced.
- **The serial part:** parsing, admission and the handoffs to the socket thread, about a fifth of the loop thread's time, and small batches, which take as much.

## Why it is correct

Outside of a phase the process is single-threaded, and both ends of a phase synchronize. Within one, a partition reaches only these shared objects:

| Object | Rule |
|---|---|
| `RpcEndpoint`, `Disk`, `SharedLog`, the clients' channels, the recent blobs | Under `SharedStateLock` or their own lock |
| The cluster map, the set of replicas, `DiskSet` | Changed only outside of phases. Each partition has a view of the map |
| Closing a channel, refreshing the map | Deferred until after the phase |
| The map's own group, ticks, disk completions, blob and snapshot requests | Never in a phase |

Assertions in every build stop a partition that starts a timer of the process without the lock, uses another partition's timers, or notifies a coroutine under the lock.
A tick first runs the waiting events, so a queued heartbeat causes no election.

Half of the campaign's seeds have partitions. Two thirds of these deliver packets in batches, so that several partitions share a phase. The simulator runs a phase's jobs in turn.
Under ThreadSanitizer it gives each its own thread and orders them only by relaxed atomics, so a seed stays deterministic and any unsynchronized access is reported. 400 seeds had no finding.

With real processes, ThreadSanitizer has two false findings, both between the protocol and disk threads: it ignores the fence in `RowMap`'s copy on write, and does not see
the initialization of statics in the uninstrumented RocksDB. A run with a join and a killed server had 7,849 phases and no other finding.
