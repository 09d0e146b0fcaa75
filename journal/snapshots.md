# Snapshots of the whole file system

A wrong `rm -r` was final within seconds, and the only backup stopped every server. [docs/internals/snapshots.md](../docs/internals/snapshots.md)
describes the mechanism. The rejected options below were reasoned from the code, not built.

## The cut

| Option | Verdict |
|---|---|
| Piggybacked epochs (Chandy-Lamport), without a pause | Clients communicate outside the file system, so a snapshot could have a completion file without another client's earlier output |
| Four rounds: pause moves, start no transaction and drain the running ones, mark, confirm | The drain waits for each running transaction's lock waits and lease recalls, up to 1.75 s. The estimate was 0.3 to 1 s |
| **Three rounds, with a gate before the decision** | Only transactions whose prepares have finished are drained. Moves need no round of their own, and the marker's commit is outside the pause |

The gate cannot be in `commit()`: its callers check the sender and the placement without a suspension before it. So a transaction takes its permit at the end of each
prepare or lock wait, and returns it before the next. `prepare_locally` keeps the permit, because the link of a descriptor must not suspend after it. If that
waits for a gated transaction, the attempt times out and is repeated.

All replies are withheld after the marker, also those of reads. The dependency of a batch cannot select them, since a parallel commit's decision has a lower one than its index.

## Storage

RocksDB checkpoints would need their own replication, rebuild and scrub. Saved rows are ordinary rows. The deletion of 256 extended attributes would save 16 MiB in one
log entry, above the limit of 8 MiB, so large saved rows go into earlier entries.

A move erases its source's rows, so without further work a growth would free no space and store each moved file twice.

| Option | Verdict |
|---|---|
| Move a file's saved rows with it | Couples every move to the markers and deletions of two shards, and leaves deleted files behind |
| Compare digests of both copies | Reads all moved data twice more |
| **Share a blob if the home has the same `data_version`; otherwise keep or copy it** | One request and a few deferred log entries for each moved file, and no change of the move |

## Failures

A forwarded read first called the next shard recursively, as `kClientData`. That handler then awaited a call of its own traffic class, and 4 of the first 150 campaign seeds
deadlocked on the transfer budget. The first shard now follows the chain itself, as `kBackground`.

`HasNoChangeWithoutItsPredecessors` detects the mutation `reply-during-cut`; with half the writers and 1% of delayed messages it did not. The campaign detects
`cut-ignores-unresolved-commits` in 3 of 60 seeds. No test detects a shard that confirms the cut after its timeout (60 seeds tried).

## Measurements

Server CPU seconds for 30,000 operations: `hlfs bench --rate 2000 --seconds 15 --threads 1 --workers 64 --no-verify`, four servers with three voters on 3 processors of a busy
machine, in alternating runs.

| Snapshots | Runs | Mean |
|---|---|---|
| None | 12.7, 13.9, 14.0 | 13.5 |
| 24, taken before the load | 15.0, 14.4, 14.7 | 14.7 (+9%) |
| One per second | 14.7, 15.6, 15.0 | 15.1 (+12%) |

The runs without snapshots differ by 10%, so these show only the order of the cost. The rows fit in memory, and no rebalance ran.

## Remaining steps

**Two tests of `cluster_simulation_test` fail with this change.** Neither takes a snapshot. The coordinator's `Router` draws one random number, which changes what each seed does:
both still fail without the shards' snapshot code, and pass without the coordinator. Fix their causes first; removing the draw would only hide them.

| Test | Failure |
|---|---|
| `RebuildTest.RestoreImportsMovedFilesFromOlderCopies`, seed 6 | After a staggered restore, `lost_found.cc` reads a duplicate whose blob gives `kNotFound`. That becomes `kConflict`, which is repeated until the rebuild times out. Without this change, `HLFS_LOSS_SEED_COUNT=800` fails at the same line in seed 95, and an earlier seed leaves a violation for fsck |
| `ShardsPerServerTest.ShardOfALostServerDrainsOnlyAfterItsRebuild` | A move starts while the lost server is still a learner, although five others vote. Not analyzed further |

1. Nobody but its author has tested this. Try it on real processes with kills, pauses, partitions, full disks and a growth. Add a test of the timeout during a cut. Run `make lint` and `make test`, the sanitized
   programs, the campaign under ThreadSanitizer, and each new integration test repeatedly. Record their costs in `tests/pool/recorded_costs.tsv`.
2. Measure the delay of calls with 120 servers as processes (target: 250 ms), and the main job with 24 snapshots (target: 10%). The 200 ms of a first attempt are a guess for 960 shards.
   If the cost is too high, save no absence for the rows of files and directories that were born on the shard after the marker.
3. A drained shard's remaining saved rows, and inline content, move only with its replicas, without a check of the space.
4. A forwarded read is background work, and a snapshot's lookup takes three requests when the client guesses the wrong holder. Cache a directory's grants in the client.
5. Each deletion of a snapshot scans all `RetainedBlob` rows of each shard. Skip that if no interval has ended.
6. `hlfs sync`, `hlfs du` and `mount.hlfs` have no option for a snapshot. `README.md` still says that there are no snapshots; `docs/guarantees.md` and `CHANGELOG.md` lack them.
7. Add a snapshot to the fixture of disk format 3. A server of that format without this change would ignore the layers, so release both together or raise the format.
8. fsck on a snapshot is not started. It can scan a `SnapshotView` for I1 to I6, but placements, queues and counters are not saved.
9. The backup is not started. The layers between two snapshots list the changed rows, so it needs no walk. Key content by creation id, file id and `data_version`.
