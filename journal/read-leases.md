# Read leases

Read leases were removed later: [stopped-client-clocks.md](stopped-client-clocks.md).

## Problem

`stat` and `open` through a mount are two FUSE requests, and each asked a server. A listing took three rounds and 26
requests at 12 servers. `ls -lR` was therefore slower than on GlusterFS, which answers from a cache that may be wrong.
[fuse-caching.md](fuse-caching.md) has the request counts and the times.

## Design

A read lease covers what one shard stores under one file id: an inode with its names and grants, or a directory's entries.

- **One place recalls them.** Every writer already takes or waits for a lock, so the lock table recalls the leases of the
  lock's subject, and no lease is granted while a writer holds or awaits it. Moves, handoffs and transactions needed no change.
- **They last at most 100 ms and are never renewed.** That bounds the wait for a dead client, and the time for which a
  new leader delays writes. A single lookup asks for 20 ms, which is enough for the rest of its system call.
- **A client's own change needs no recall.** Its request gives up the leases that requests with a lower sequence number
  got, and the coordinator passes that on to the participants. A release without the number would be wrong: a delayed
  duplicate would drop a later lease that is in use.
- **A recall marks the file as contended** until it has had no writer for a second. Shared logs and hot reference files
  thus get no lease, and their writers keep pipelining.
- **A listing is leased only in a traversal**, when a client lists a subdirectory that it has just seen in a listing. Leases
  on the grants and at every holder make a snapshot without the confirmation round, and carry the files' attributes. The
  next 16 siblings and two levels below them are prefetched. A refusal falls back to the ordinary listing.
- **Lookups in listing order read ahead** by up to 64 files, for directories that are too large to lease at once.
- A directory's times still change under a lease. Their publication starts a recall and does not wait for it.

Half of the campaign's seeds use read leases, with durations of 20 to 500 ms. Of four deliberate bugs, the campaign caught a
client that accepts a recalled lease (seed 126) and a holder that leases locked entries (seed 98). A writer or a new leader that
does not wait is wrong only if the recall cannot arrive in time, which short campaigns did not reach; two scenarios force it.

## The pipeline mix

12 servers, 4 mounts, 64 threads, 4 KiB files, runs of 4 s in rotating order on one cluster, on a 32-vCPU virtual machine.

| Configuration | Thousand operations/s | p99, ms | p50 of `stat`, ms | p99 of `unlink`, ms |
|---|---|---|---|---|
| No read leases | 31.8, 27.7, 30.5 | 6.2, 8.9, 7.0 | 1.04, 1.02, 0.98 | 4.5, 10.3, 6.4 |
| **20 ms for a lookup** | 36.3, 30.4, 35.1 | 6.3, 7.8, 6.3 | 0.68, 0.74, 0.69 | 6.5, 6.6, 6.1 |
| 4 ms | 33.5, 22.7, 31.9 | 8.2, 10.5, 8.1 | 0.70, 0.99, 0.71 | 6.1, 8.7, 9.9 |
| 20 ms, without entry timeouts for scans | 29.9, 23.3, 25.7 | 8.0, 10.7, 8.9 | 0.81, 0.98, 0.93 | 6.8, 8.1, 7.7 |

The host was noisy. An earlier series in fixed order, with huge pages, which stalled the loops, did not show these gains:
25.7-31.6 thousand without leases, 26.4-31.4 with 20 ms, 26.1-32.8 with 100 ms, and 31.4-32.7 without the entry timeouts.
Counts are steadier: in a short run, the `GetAttributes` requests per run directory fell from 276 to 122, for 1.9 recalls.

## Not built

- Delaying only the visibility of a write until the recall is acknowledged would overlap the recall with the log write.
  Every reply, resolution and outcome query would need that gate, and a new leader would have to delay reads too.
- A second kind of lease that link and unlink do not recall would save the `open` of a hot reference file one round trip.
- The library leaves read leases off: its `stat` is one round trip anyway.
