# A follower that small files have filled may not recover after their deletion
Status: open

A tester model filled one smaller disk with files of 16 KiB, and deleted them. The server stayed at 0 bytes.

**Cause.** Their content is in the log and the rows, which ignored the reserve.

**Partial fix.** `ReserveGuard` pauses a follower at the last quarter of the reserve, unless its leader needs it for a majority. It then loads a snapshot, which
replaces its rows and removes deleted blobs.

| Attempt | Result |
|---|---|
| Delete the rows of a follower without space | Not built: it deletes a copy before it has a replacement |
| Pause by the free space and the unflushed rows | The follower stayed blocked in one of two runs; the log's next two segments now count too |
| Flush early on a full disk | A server exited in one of two runs. Flushes now take turns there, and wait for the space that a compaction holds |

**Test.** `test_follower_with_no_space_for_a_snapshot_recovers_after_deletions`, an expected failure.

**Cost.** More flushes on a nearly full disk, and one more field in an append; not measured.

**What remains.** The remaining rows of one shard must fit in half of the free space, which is about an eighth of the reserve. Otherwise the follower stays
paused until it gets space or an empty directory; the other members serve. With a reserve of 15 MiB, two of three runs had not recovered after 120 s. The runs used reserves of 15 and 60 MiB, not 2 GiB.
