# A follower that small files have filled may not recover after their deletion
Status: fixed in part

A tester model filled one smaller disk with files of 16 KiB, and deleted them. The server stayed at 0 bytes.

**Cause.** Their content is in the log and the rows, which ignored the reserve.

**First fix.** `ReserveGuard` pauses a follower at the last quarter of the reserve, unless its leader needs it for a majority. It then loads a snapshot, which
replaces its rows and removes deleted blobs.

| Attempt | Result |
|---|---|
| Delete the rows of a follower without space | Not built at first: it deletes a copy before it has a replacement |
| Pause by the free space and the unflushed rows | The follower stayed blocked in one of two runs; the log's next two segments now count too |
| Flush early on a full disk | A server exited in one of two runs. Flushes now take turns there, and wait for the space that a compaction holds |
| Back off after a compaction has filled the disk | RocksDB keeps a failed compaction's output for a second and then repeats it, so under 40 KiB were ever free. Compactions now leave a quarter of the reserve for 10 s. Two of three runs recovered within 60 s, and one of six before |

**Second fix.** That left the follower paused unless a shard's remaining rows fitted in about an eighth of the reserve. In one stuck run, 35 MiB of log segments had left 192 KiB
of a 150 MiB disk, so not even an empty snapshot fitted. A floor for the log would cure only that: on a large disk, the remaining rows exceed any floor.

After four snapshots have failed for lack of space, the follower now reads the leader's rows without storing them. If they are smaller than its own by a quarter and 2 MiB, and the
leader has a majority without it, it deletes its rows and loads the snapshot. The rows go before the log's records, because the log may be waiting for their space.

**Tests.** `DamagedStateTest.FullFollowerDeletesItsRowsOnlyForASmallerSnapshot`, and `test_follower_with_no_space_for_a_snapshot_recovers_after_deletions`. The latter waited 20 s as an
expected failure, and now waits 120 s like its neighbor: the leaders reclaim the files after 10 s, and the snapshots are up to 20 s apart.

**Cost.** More flushes on a nearly full disk. Until the snapshot is installed, the replica counts as an empty disk, as with the former workaround. A follower that stays full reads
each leader's rows for up to 2% of the time.

**Limit.** If under a quarter of a shard's rows are deleted and the rest does not fit beside them, the follower stays paused; the other members serve.

**Seen again** in one run of the whole suite on an overloaded machine, so the test is still an intermittent expected failure. Two minutes after the deletion, the follower had 2 MB free,
a flush needed 20 MB, and its compactions kept failing for lack of space. Why it had not deleted its rows is unknown.
