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
| Back off after a compaction has filled the disk | RocksDB keeps a failed compaction's output for a second and then repeats it, so under 40 KiB were ever free. Compactions now leave a quarter of the reserve for 10 s. Two of three runs recovered within 60 s, and one of six before |

**Test.** `test_follower_with_no_space_for_a_snapshot_recovers_after_deletions`, an expected failure.

**Cost.** More flushes on a nearly full disk, and one more field in an append; not measured.

**What remains.** The remaining rows of one shard must fit in half of the free space, which is about an eighth of the reserve. Otherwise the follower stays
paused until it gets space or an empty directory; the other members serve. With a reserve of 15 MiB, even an empty snapshot may not fit. With 60 MiB, all seven runs recovered after the deletion of every file.
