# The metadata hot path

All figures: 12 servers on one 32-vCPU virtual machine with one virtio disk, the pipeline mix with 4 KiB files, three runs.

## Roofline

One run of the mix is 167 operations with 66 mutations. Servers receive 4.3 messages per operation, and each mutation is
written by three logs. With one worker, a round trip took 170 us, a create 1.07 ms and a link 2.66 ms. The disk's sync is
150 us alone, and about 0.8 ms (write and flush) when 12 logs sync at once.

| Limit | Computation | Bound |
|---|---|---|
| Protocol threads | 12 threads, each operation about 150 us on them at full batching | 80,000 operations/s |
| 64 closed-loop workers | about 95 serial log writes of 2 ms and 100 reads of 0.35 ms per run | 47,000 through the library |
| The same through a mount | a create is two log writes and a lookup; about 5.5 FUSE requests per operation | 35,000 |

The guess was 40 us of CPU per operation. The profile is flat: 26% of the servers' time is the kernel on the protocol thread
(14% `send`), 7% TLS, 13% the row buffers, 5% RocksDB reads, and no function of hlfs has more than 4.5%. A system call that wakes
a halted vCPU costs 10-15 us here, and memory is slow (nested paging). With the data directories on tmpfs, 64 workers reached
49,000 instead of 35,000, and a create still took 1.47 ms: wakeups and queueing cost as much as the disk.

## Changes

| Change | Gain by itself |
|---|---|
| Grants to all shards, `stat` before pending changes, batched directory times and record deletions (measured together) | 1,024 workers: 63,000-70,000 → 68,000-75,000 operations/s, 217-227 → 195-205 us. Link p50 with 64 workers: 5.6-5.8 → 4.4-5.0 ms |
| jemalloc instead of mimalloc | 68,000-75,000 → 77,000-82,000 operations/s, 195-205 → 184-193 us. tcmalloc: 68,000-85,000 |
| Huge pages for the heap | mimalloc: within the noise. jemalloc: 82,000-86,000, about 3%. Not enabled: an idle server must stay small |
| A row cache on the leader | None measurable: 186-207 → 195-204 us, although reads were 9% of the profile. Kept, because it spares a deep shard RocksDB reads of hot rows |
| `-DNDEBUG`, and one move less per coroutine result | 11% fewer instructions in a simulated run (callgrind). Protobuf's debug checks had been compiled in |
| Deferred entries wait 40 ms instead of 5 | Log writes per operation in the simulator: 2.04 → 1.77 at 12 servers, 4.59 → 3.11 at 120; messages 12.0 → 10.0 at 120 |

mimalloc's `operator new` was 9% of the profile by itself. The likely cause is that it works through a whole page before it
reuses a freed block, so each allocation misses the cache; jemalloc's thread cache reuses the last block freed.

[cpu-per-operation.md](cpu-per-operation.md) continues this work.

## Stalls

At 30,000 operations per second the p50 was 1 ms, but the p99 of single seconds ranged from 9 to 250 ms. On tmpfs it was a
steady 5 ms, so the disk was the suspect.

- **First guess: bursts of background writes.** RocksDB's writes are now paced, replicas flush at different thresholds, log
  segments are 4 MiB instead of 16, and obsolete files are deleted in steps of 2 MiB, off the protocol thread. Pacing alone changed
  nothing measurable (steady p99 55-121 ms before, 43-168 ms after). The deletion was not measured by itself; one trace showed
  all 12 logs waiting 12 ms behind a discard.
- **Timing every log write showed that the disk was mostly fine:** write and sync had a p99 of 3 ms while mutations had one of 20 ms.
- **Timing every iteration of the event loop found it.** 112 iterations in 14 s took over 10 ms, and 58% of the profile
  samples within slow iterations were in the block layer's completion interrupt. The virtio disk has one queue, so 26,000
  completions per second land on one CPU, and the thread that runs there starves. Keeping the cluster off that CPU took the
  mutation p99 of 64 workers from 14.6 and 16.6 ms to 9.7 and 9.9 ms at the same throughput. Through mounts it took the p99
  from 16-21 ms to 10-15 ms, and the throughput from 20,100-21,000 to 14,100-19,700 operations per second, which is not explained.

That is a setting of the machine, so hlfs does not apply it. It became unnecessary with asynchronous log writes
([log-latency.md](log-latency.md)).

## Parallel commit

The first estimate was a gain of at most 60 ms of the 300 ms that a run takes with 64 workers, at the price of a third sync
and a logged fence. [parallel-commit.md](parallel-commit.md) has the protocol that was built, which needs neither.
