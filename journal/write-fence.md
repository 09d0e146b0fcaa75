# The home fences late writes, and a mount keeps the others

## Problem

A mount answers a `write` from its buffer. Each way to end a process, a lock or a mount ordered those writes by itself, and each missed a case:

- a worker that returned after 15 s, or whose mount was stopped in a partition, [overwrote its retry's synced output](bugs/late-write-overwrites-synced-file.md);
- [SIGTERM and the close of an inherited lock](bugs/unlock-precedes-buffered-writes.md) released a lock before the writes that it protected;
- after 5 minutes, [the writes were dropped without a report](bugs/long-outage-drops-writes-silently.md).

## The fence

**Invariant:** a late write never replaces a byte that another client has changed after that write.

Each write of a mount carries two times on the cluster's clock: when it was buffered, and when it becomes late. The second is 10 s after the home's time of the
mount's latest renewal. A delegation or a lock expires after 15 s, so no write that outlasts one arrives in time. Both times are early if the mount's clocks
have stopped, which is the safe direction.

A shared file [records the changed byte ranges](#the-record-of-changes) with their clients and times. A change that the writer knew, by its data version, [fences nothing](bugs/clock-step-drops-mount-write.md). A truncation covers everything beyond its size, so it also fences an earlier append.

| Write | Its time |
|---|---|
| `write` | That of the first call in the merged request, before its waits for a delegation or buffer space |
| A store through a mapping | The last renewal before the lapse, until the mount has collected the stores. The kernel does not tell when a store happened |
| A late write behind another late one | That of the first. A resumed job would otherwise damage the file with the very `write` that returns `EIO` |

The oldest changes are merged into 64 ranges: those neighbors merge whose times differ least in relation to their age. A mapped write with over 16 runs of bytes is one
such range. If a merged range has gaps, or changes from before the write, it fences only its allocated bytes, and only if the sender's delegation has expired since the write. Otherwise an outage of the cluster would fail the writers of interleaved records, who are all late.

After the expiry of the sender's delegation, a refusal covers the whole request, of up to 4 MiB. The other requests of the file are still stored. The sender's own
renewal or write records an expiry that nobody else has noticed. Without an expiry nobody has opened the file without the write, so the home stores the bytes that no
later change has replaced, which is the result of a local file system. It refuses only if the order of the two is uncertain.

| Option | Why not |
|---|---|
| Refuse all writes of an expired delegation | Loses the output of a job that nobody has retried, and the records of a shared log |
| Refuse after any change of the file, by `data_version` | Loses the disjoint parts of parallel writers. It also refuses a write that follows a change which the mount has not heard of yet |
| Record the changes only after a recall has removed the delegation | Misses a writer whose descriptor was open before, such as the next holder of a lock on another file |
| Refuse every overlap with a later change | Racing writers on healthy mounts would get `EIO` |
| A time in each extent | Compaction merges extents, and a hole has none |

None of these was built. The first version joined all consecutive writes of a client, and recorded a mapped write from its first to its last byte, both as exact.
A tester model then lost writes after an outage of 12 s: beside an appending mount, and in a matrix whose columns two mounts store.
It also showed that one mount's expiry made the writes of all holders late.

## The record of changes

The record starts when a client changes a file that another one has changed or has a delegation of, and lasts as long as the file. A file that only one client writes has none.
The inode has the latest 32 ranges, which then become a segment row. Beyond 2,048 segments the oldest one is merged. A truncation to 0 bytes erases the segments.
Only a late write reads them, from the newest one back to the version that its client knew. They move with the file, and snapshots omit them.

| Option | Result |
|---|---|
| 64 ranges in the inode, while another client has a delegation | The first version. It [refused overwrites between many changes](bugs/merged-ranges-refuse-disjoint-writes.md), and [a write without a delegation after any change](bugs/write-after-outage-is-refused.md) |
| Exact rows only while a holder is silent | Not built. The home notices that seconds after the write |
| One row for each range, by its offset | Not built. Each write would scan, and a truncation would have to erase an unbounded number |
| Erase the segments after a minute | Not built. The home does not know of a paused writer without a delegation |
| **A log of segments with a bounded length** | Chosen. It takes about 45 bytes for each change, and at most 3 MB for a file |

## Requests

A home asks the sender of a change that another client's access has overtaken whether it is still running. The question now names the request, so
[a mount that lives on after its callers](bugs/stopped-mount-confirms-canceled-change.md) confirms nothing that was canceled.

## Unlocks

The client, and no longer each request handler, sends an unlock or a conversion to a shared lock after the buffered writes of other files. By default those are all
of the mount's: processes share an `flock`, and neither a `RELEASE` nor the end of a mount names a process. An exit does not wait for its unlock.

The unlock of a record lock by a process, [unlike that of an OFD lock](bugs/ofd-unlock-precedes-child-write.md), waits only for that process's writes, and those of unknown writers. We first deleted this exception. A tester model then measured
500 ms instead of 10 ms for a SQLite query beside `dd`, and one write to an unavailable shard blocked every unlock of the mount.

## Retention

A mount repeats a write until it is stored or refused. After the operation timeout the write is *overdue*: the calls that wait for it fail with `EIO`, and
an exit ends. An append keeps its request id, so it is stored once. The write buffer bounds the memory; when it is full, writers wait and then fail.
The last timeout after an unmount ends the repetitions.

`LostWrites` logs each loss, keeps its error for the next `fsync` of the file, and decides the mount's exit status.

## Cost

Median and p99 in ms, in three alternating runs: three servers, two mounts and one caller on three processors, at a load average of about 100 on 32.

| Calls | `f9544ce` | With the fence |
|---|---|---|
| Create, write 4 KiB, close, rename, link (1,500 times) | 5.0/12.8, 5.8/16.8, 4.6/10.9 | 5.7/20.7, 5.4/18.3, 4.3/10.4 |
| The same after 60 ms of idle time, so that each write sends a `Ping` (100) | 5.6/12.8, 6.8/28.5, 5.8/16.5 | 6.2/13.4, 6.4/22.9, 5.4/15.8 |
| Two mounts take turns to append and `fsync` (1,000) | 1.0/6.1, 1.1/6.0, 0.8/5.2 | 1.1/6.0, 1.6/17.9, 0.9/4.9 |
| `flock` and unlock (500) | 1.5/6.0, 1.3/6.5, 1.2/5.2 | 1.1/3.4, 1.3/14.3, 1.2/5.2 |
| The same while another process of the mount writes 50 MB/s | 2.5/10.9, 3.4/32.1, 2.3/12.3 | 18.5/72.8, 41.2/166.1, 11.0/58.3 |

The first two rows and the fourth are within the noise.

With the log of segments, the probe and the fence of library clients, on four processors and tmpfs at a load average of 170, in the same notation:

| Calls | Before | After |
|---|---|---|
| Create, write 4 KiB, close, rename, link (1,500 times) | 5.6/12.2, 5.4/12.1, 5.1/11.4 | 5.7/12.7, 5.0/10.1, 5.0/11.8 |
| Two mounts take turns to overwrite 100 random bytes and `fsync` (2,000) | 0.99/24, 0.88/21, 0.91/27 | 1.08/23, 1.03/23, 1.04/23 |
| One mount does that in a file of another mount (2,000) | 0.72/25, 0.61/23, 0.67/20 | 0.67/21, 0.66/21, 0.69/21 |

Only the second row is outside the noise: each of its writes waits for a probe.

## Limits

- The merged ranges, which are over 65,536 changes old or stem from a mapped write with over 16 runs, do not fence a write that arrives before its delegation has expired.
  After an expiry, they can refuse an overwrite of bytes between them.
- An append whose reply is missing for over 20 minutes is reported as lost if the home has dropped its record meanwhile. It may have been stored.
- The writes of a library client are [fenced](bugs/late-library-write-overwrites-synced-file.md), but not retained.
