# The cost of grants

## Problem

The first create on a shard needs that shard's grant: one more round trip and one more serial log write. A run directory of
the pipeline mix has 32 names over its life, so at 120 servers nearly every create and link needs one.

## A grant is not a transaction

The starting design prepared range, entry and inode at the holder and decided at the home. Here the holder asks the home,
which logs the grant, and then stores its copy with the entry. There is no intent and no resolve. The danger is a reply that
arrives after an `rmdir` or a handoff has examined the holder's range; the holder watches for that in memory and discards
the reply. A leader change destroys the waiting coroutine, so nothing needs to be durable.

A lookup takes no grant, or polling for a missing name would widen every listing. The second lookup that the home would have
to answer does take it, so a polling loop costs one round trip.

## Options

Commit `8274295` has all of them behind environment variables; it was measured before a rebase. 120 server machines and 30
client machines with 2 cores each (see [figures-scale.md](figures-scale.md)). The variants alternated, each on a new cluster,
three times: first 9 s of the pipeline mix with 4 KiB files and 3,000 workers at 20,000 operations per second, then 6 s of a
closed loop with 10,200 workers. Messages are those that servers receive.

| 120 servers | Mutation p50 / p99 ms | Create p50 ms | Messages per operation | Peak, thousands per second | Messages at the peak |
|---|---|---|---|---|---|
| One by one | 12.8 / 85, 14.7 / 51, 11.5 / 39 | 13.2 | 8.8 | 126, 125, 130 | 5.6 |
| All at the second grant | 15.1 / 158, 12.7 / 63, 12.4 / 166 | 11.5 | 13.1 | 91, 97, 95 | 10.7 |
| In parallel with the create | 12.2 / 56, 10.5 / 92, 11.8 / 88 | 9.9 | 8.8 | 125, 129, 121 | 5.5 |
| **Narrow, 4 shards** | 9.7 / 78, 9.9 / 40, 8.6 / 32 | 6.9 | 6.3 | 192, 195, 198 | 3.3 |
| Narrow, 1 shard | 8.3 / 39, 7.0 / 35, 7.4 / 51 | 6.5 | 4.8 | 271, 278, 263 | 2.6 |

| 12 servers, a tenth of the load | Mutation p50 / p99 ms | Create p50 ms | Messages per operation | Peak, thousands per second | Messages at the peak |
|---|---|---|---|---|---|
| One by one | 9.5 / 39, 10.0 / 45, 10.4 / 35 | 7.7 | 7.0 | 34, 30, 31 | 2.8 |
| **All at the second grant** | 10.4 / 49, 11.1 / 34, 9.5 / 26 | 8.0 | 6.8 | 32, 30, 35 | 2.8 |
| All at `mkdir` | 9.7 / 33, 10.0 / 50, 10.1 / 31 | 7.9 | 6.7 | 34, 32, 30 | 2.8 |
| Narrow, 4 shards | 9.3 / 38, 10.6 / 44, 9.6 / 39 | 7.2 | 5.8 | 37, 36, 39 | 2.4 |

The p99 follows the hosts' stolen time more than the variant. In the closed loop on 120 servers, up to 3 of the 30 clients
finished their setup too late to report, mostly in the first three variants, whose peaks are therefore up to 10% too low. The
runs with all 30 reports had 130, 97 and 195-198.

- **Grants are the smaller part of the cost.** A grant in parallel saves a quarter of a create's latency and no throughput.
  The rest of the cost grows with the number of holders as well: each one publishes the directory's time, and takes part in
  every listing and `rmdir`. The prototype logs the intent and its resolution, but has no recovery.
- **All at the second grant** makes that fan-out 120: a listing took 51-91 ms instead of 23-26. All at `mkdir` has the same
  fan-out, and was not run at 120. At 12 servers the three orders do not differ.

A mount's lookup can announce the create that follows it (`expects_create`), which takes the grant early and saves the
lookup's own trip to the home. With 30 mounts at 160 operations per second each, the medians over the mounts were:

| 120 servers | Create and close, p50 / p99 ms | Link p50 ms |
|---|---|---|
| One by one, at the create | 27.8 / 95, 27.3 / 76, 26.2 / 88 | 37.7, 33.8, 32.5 |
| One by one, at the lookup | 24.3 / 71, 23.6 / 64, 22.8 / 69 | 29.3, 28.7, 27.6 |
| **Narrow, at the lookup** | 18.0 / 53, 17.0 / 46, 17.0 / 47 | 29.0, 28.6, 28.1 |

## Narrow layouts

A new directory's buckets form four partitions, each owned by one shard. [docs/internals/architecture.md](../docs/internals/architecture.md#layouts)
has the rule. In the simulator (`simulated_growth --servers 120 --added-servers 40 --clients 10 --workers 100 --rate 5000
--preload 1600`, one seed) messages per operation fell from 10.1 to 7.2, and from 21.5 to 12.0 during the growth, because a
handoff contacts the holders too.

**Widening moves nothing.** P5 requires a file's data on the shard of one of its names, so a plain change of the width would
move the first files of every directory that grows: two thirds of a directory of 100 files. Instead, the buckets that have
entries stay narrow buckets, and only empty ones start to follow the table. The layout remains a function of the directory's
inode and the table, which `hlfs fsck` checks as before, and a new table moves a narrow bucket with the same probability as
any other. The widening is a handoff's release without an adoption, so it needs no safety argument of its own. Its costs are
a set of up to about 128 buckets in the attributes of a large directory, and one refusal and one `stat` for each client.

**The width.** One shard is fastest in the table above only because each of the 30 clients has its own reference files. With
one directory of references for all workers, on 40 local servers with 42,400 files, one run each:

| Shards per directory | Files per server: standard deviation; maximum over mean | Requests per operation: busiest server; mean |
|---|---|---|
| All | 2.7%; 1.05 | 0.102; 0.071 |
| 8 | 4.7%; 1.10 | 0.110; 0.058 |
| **4** | 6.4%; 1.16 | 0.113; 0.054 |
| 2 | 7.5%; 1.13 | 0.158; 0.050 |
| 1 | 12.6%; 1.31 | 0.247; 0.042 |

Four is the smallest width at which the busiest server has about the load that the hottest file gives it anyway. The
deviation is that of placing about five files at a time, so it falls with the square root of the file count: by
extrapolation, to 0.1% at 7.5 million files per server.

**Large files** would break that: 16 files of 100 GB on each of four servers. So a file that reaches 64 MiB widens its
directory too. Files that already exist by then stay where they are.

**Up to 32 shards, layouts stay wide.** A width of 4 would gain 15% at 12 servers. But a small cluster has few directories to
even out, and a directory of 20 files is expected to use all of its servers.

## Open

[small-directories.md](small-directories.md) has since replaced the four partitions.

- A hot file that was among the first of its directory shares four servers with the other early files for good.
- Directories that were created while the cluster had at most 32 shards stay wide.
