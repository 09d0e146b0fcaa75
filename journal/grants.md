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

`simulated_growth --clients 10 --workers 100 --rate 5000 --grant-all-shards N`, before the growth. The simulator has network
and disk delays but no CPU time; a round trip is about 0.56 ms. One seed each. Deferred entries still waited 5 ms.

| Servers | Grants | Messages per operation | Log writes per operation | Mutation p50 / p99 ms | Create p99 ms |
|---|---|---|---|---|---|
| 12 | one by one | 6.92 | 2.15 | 1.66 / 4.42 | 3.20 |
| 12 | all at the second | 6.79 | 2.04 | 1.60 / 4.03 | 2.43 |
| 120 | one by one | 11.99 | 4.59 | 2.40 / 5.06 | 3.71 |
| 120 | all at the second | 19.24 | 6.50 | 1.90 / 4.48 | 2.98 |

Granting to all shards gains 9% of the mutation p99 at 12 servers and costs nothing. At 120 it gains 11% and costs 60% more
messages, since every listing and `rmdir` then reaches 120 shards; during a growth it was 38.8 messages per operation against
17.2. On real machines messages are what is scarce, so `grant_all_shard_count` is 32. It waits for the second grant, not for
`mkdir`, so that a directory with one file stays on one shard.

A lookup can also announce a create (`expects_create`), which takes the grant early. For a mount that moves the wait from
CREATE to the LOOKUP before it, within the same system call, and saves the lookup's own trip to the home.

## Not built

A grant in parallel with the create needs the entry to be an intent until the grant is durable, so it adds a resolve to
every such create. A narrower layout per directory would cut grants and fan-out, but a directory that grows would then need
handoffs of its own.
