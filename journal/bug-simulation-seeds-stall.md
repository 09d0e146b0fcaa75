# Eight seeds of the simulation campaign stall

Status: open

**Found by** `simulation_campaign --count 100000`. Each of the 8 seeds fails again with `--replay`.

**Effect.** A shard stays unavailable after the faults heal. Each seed fails by a timeout, which neither shows nor excludes a loss or a wrong answer.
The seeds were not run on an earlier version, so a regression is not excluded.

## A corrupt identity: 24720, 32811, 34279, 41908, 42178

The scenario corrupts files, and one server then reports `identity` and `cluster_map` as corrupt. It refuses every start: "the data directory contains
'replicas' but no intact 'identity'". The scenario neither restores the file nor empties the directory, as that message asks, and runs `cluster recover`
only after `kLostServer`. The status shows `SHARD_BLOCKED` for that server. This resembles
[a restart before the exclusion](bug-restart-before-exclusion-blocks.md), but the voters of the blocked shards were not traced.

## A shard without a log: 37099, 61692, 67742

The status shows `SHARD_LOGS_LOST` for one shard and one server. The cause is unknown.

| Seed | Shard | Faults |
|---|---|---|
| 37099 | 1 | `kInterruptedPromotion` empties server 1, 2.3 s after the cluster's start. Server 2 lost power 1.1 s earlier |
| 61692 | 2 | `kInterruptedPromotion` empties server 2, 2.5 s after the cluster's start. Server 3 loses power 0.6 s later |
| 67742 | 18 | The seed enables clock steps, I/O errors and empty disks. Its sequence of faults was not examined |

**Test.** Only the replays. There is no directed test.
