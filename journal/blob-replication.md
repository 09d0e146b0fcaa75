# Blobs, snapshots and the shared log

## A follower that needs a deleted blob

A follower writes an entry only with its blobs. If it lags, the blob may be gone everywhere.

1. *Skip the blob if the deleting entry is stored in the same step.* That entry can lie beyond the flow control window,
   and the fallback is a snapshot of the whole shard. Not built.
2. *Keep deleted files while any follower lags.* A dead follower then delays all space reclamation. Not built.
3. *Skip the blob when a peer says that a committed entry deleted it.* Chosen. The same step is unnecessary: the
   follower cannot win an election before it has every committed entry, so it never serves a state with that blob.
   Snapshots use the same answer, so they pin no files.

The first version of 3 deadlocked in the simulation (seed 25 at the time). After a power loss of all servers the file
was gone, but the commit index was too, so no peer knew of the deletion, and the new leader could not commit without the
follower that waited. Each log record now carries the commit position, and a file is deleted only after that is durable.
It costs one extra sync per 50 ms at most, and only in a group that is otherwise idle.

A second seed lost a blob: a new member with an empty log knew only the leader, whose copy was corrupt, and gave up while
the departing voter still had a good one. The responder now repairs its own copy from its peers first.

The whole-cluster simulation found a third: an upload was on the leader and one follower, that follower was removed before
the entry was proposed, and the leader's copy was corrupted. The leader now postpones a removal that would leave a
registered upload without a majority.

## Abandoned uploads

Each replica keeps the files without a row in memory and deletes those that the logged watermark passes. After a restart
it lists its file names once, in the background. A durable queue of deletions was considered, to avoid that listing, but
an unlink is not synced: after a power loss a deleted file can reappear, and only a listing finds it. With the listing
needed anyway, the queue would add two row writes per blob for nothing.

## Two full followers

Concurrent uploads can succeed on different majorities just as both followers fill up. Each then lacks a blob, neither
can append, and no deletion can commit. A follower whose commit index has not moved for a lease period therefore stores
the blob in its reserve. Using the reserve unconditionally would let one full follower exhaust it.

## Snapshots in two passes

Blobs are nearly all of a shard's bytes. Fetching them after the rows means that the leader must retain its log for the
whole time, or the follower needs a second snapshot. So the blobs come first, from a live scan, and the row snapshot is
held only for the rows and the blobs above the watermark at which the first pass began. The receiver pulls, so a slow
step needs no timeout on the leader.

## Releasing the shared log

Tracking which record holds which entry cannot free a segment that holds an uncommitted entry of a group without a
majority. A checkpoint instead appends the short unflushed tail again. Replay treats a record like a Raft append and
skips matching entries, so a checkpoint that is torn between two records truncates nothing.

## Cost of the hot path

`replication_benchmark` on tmpfs under `perf record`, one run, on a 32-core virtual machine with a load average of 62
from other work. Each command writes three of a million rows. These are lower bounds.

| In flight | Commands/s | p50 | Protocol thread per command: leader | follower |
|---|---|---|---|---|
| 1 | 3,529 | 273 us | 158 us | 118 us |
| 16 | 22,917 | 588 us | 26 us | 16 us |
| 256 | 52,565 | 3.7 ms | 14 us | 8 us |

The profile is led by thread wakeups in the kernel, the row buffer and `malloc`; no function of `src/store/raft` or
`src/store/replication` reaches 0.5%. On the shared disk, while other work saturated it, the same benchmark gave 190, 1,456
and 16,640 commands/s. An idle server with one replica used 0.3 to 0.4% of a core.
