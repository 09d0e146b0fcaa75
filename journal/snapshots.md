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
`cut-ignores-unresolved-commits` in 3 of 60 seeds. It did not detect `cut-confirmed-after-timeout` in 60 seeds, so `CutTimeoutTest` does.

| Found by a second reader and a tester | Change |
|---|---|
| A forked or unpickled Python client resolved the name again. After `nightly` was rotated, its workers read another instant than their parent, without an error | Copies use `@ID`. fsspec resolves the name before its instance cache, which had also kept a deleted snapshot for good |
| After a staggered `cluster restore`, a forward can name a blob that its target has lost. The read was repeated until the client's timeout, in 12 of 60 seeds | The target's row precedes the forward, so its absence is final: `ESTALE` |
| SIGINT left the temporary tree of a restore, with its links to live files | The command cancels and removes it |

A wrong guess: a batch whose saved rows go into earlier entries gets a later index than `get_next_index()` has told it. Only an adoption of buckets is that large
and uses the index, as proof that the leader was not deposed. The earlier entry proves the same.

## Measurements

Server CPU seconds for 30,000 operations: `hlfs bench --rate 2000 --seconds 15 --threads 1 --workers 64 --no-verify`, four servers with three voters on 3 processors of a busy
machine, in alternating runs.

| Snapshots | Runs | Mean |
|---|---|---|
| None | 12.7, 13.9, 14.0 | 13.5 |
| 24, taken before the load | 15.0, 14.4, 14.7 | 14.7 (+9%) |
| One per second | 14.7, 15.6, 15.0 | 15.1 (+12%) |

The runs without snapshots differ by 10%, so these show only the order of the cost. The rows fit in memory, and no rebalance ran.

Seconds for reading a tree, live and after its deletion from the oldest of three snapshots, as the range of three runs. Four servers on tmpfs and the client shared 4 processors
of a machine with a load average of 150 to 220. The live runs all came first, so the differences are rough.

| | 1 file of 4 KiB | 10,000 files of 4 KiB | 4 files of 128 MiB |
|---|---|---|---|
| `hlfs sync`, live | 0.06-0.07 | 1.4-1.7 | 0.7-1.2 |
| `hlfs sync --snapshot` | 0.05-0.07 | 2.0-2.4 | 1.2-1.4 |
| Python, one thread, live | 0.02 | 1.7-2.8 | 1.1-1.2 |
| Python, snapshot | 0.01-0.02 | 1.9-2.4 | 1.5-2.5 |
| `tar` on a new mount, live | 0.01-0.02 | 9.7-13.0 | 0.9-1.3 |
| `tar`, snapshot | 0.02-0.03 | 15.9-17.0 | 1.5-1.8 |
| `hlfs snapshot restore` | 0.08-0.10 | 4.1-4.7 | 2.6-3.3 |

`snapshot create` took 0.05-0.07 s on the empty cluster and 0.06-0.09 s with these trees, and `snapshot list` 0.05-0.06 s.

The longest call of each second, in ms, under `hlfs bench --rate 300 --workers 128 --threads 2 --seconds 50` with 10 snapshots. All servers, on tmpfs, and the load shared 4 processors
of a machine with a load average of 300. One run each; every first attempt succeeded.

| Servers (shards) | Seconds with a snapshot | Other seconds | `snapshot create`, ms |
|---|---|---|---|
| 16 (128) | 31-92 | 11-87, median 19 | 119-243 |
| 40 (320) | 112-182 | 19-113, median 44 | 280-373 |

A run with 120 servers at low priority, at a load average of up to 600, gave no figure. Leaders changed throughout it, also that of the map group.
One snapshot was created, and the next three commands ended after 30 s without a confirmation.

## Remaining steps

1. Measure the delay of calls with 120 servers on idle processors (target: 250 ms), and the main job with 24 snapshots (target: 10%). The 200 ms of a first attempt are a guess for 960 shards.
   If the cost is too high, save no absence for the rows of files and directories that were born on the shard after the marker.
2. `snapshot create` waits 2 s for each reply. It misses the failure of a longer attempt, and repeats that with the same pause timeout. The campaign has not run with snapshots under ThreadSanitizer.
3. A drained shard's remaining saved rows, and inline content, move only with its replicas, without a check of the space.
4. A forwarded read is background work, and a snapshot's lookup takes three requests when the client guesses the wrong holder. Cache a directory's grants in the client.
5. Each deletion of a snapshot scans all `RetainedBlob` rows of each shard. Skip that if no interval has ended.
6. `snapshot list` does not mark a snapshot that a restore or a recovery has damaged; only its reads fail.
7. fsck on a snapshot is not started. It can scan a `SnapshotView` for I1 to I6, but placements, queues and counters are not saved.
8. `hlfs sync --snapshot` is a mirror that compares every name, and has no record of its completion. For a backup without a walk, the layers between two snapshots list the changed rows.
   Key content by creation id, file id and `data_version`.
