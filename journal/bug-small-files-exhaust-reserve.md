# Small files used up the reserve, and their deletion freed nothing
Status: fixed

A tester model filled one smaller disk with files of 16 KiB, and deleted them. The server stayed at 0 bytes. On a full cluster, deleting a quarter of such files freed no space.

**Cause.** Their content is in the log and the rows, which ignored the reserve. And only further writes, which a full cluster refuses, triggered a compaction.

**Fix.** `ReserveGuard` pauses a follower at the last quarter of the reserve, unless its leader needs it for a majority. It then loads a snapshot, which
replaces its rows and removes deleted blobs. On a nearly full disk, deletions trigger compactions, which are limited to a quarter of the reserve.

| Attempt | Result |
|---|---|
| Delete the rows of a follower without space | Not built: it deletes a copy before it has a replacement |
| Pause by the free space and the unflushed rows | The follower stayed blocked in one of two runs; the log's next two segments now count too |
| Flush early on a full disk | A server exited in one of two runs. Flushes now take turns there, and wait for the space that a compaction holds |

**Tests.** `test_full_and_unreadable_disks.py -k small_files`.

**Cost.** More flushes and compactions on a nearly full disk, and one more field in an append; not measured.

**Limits.** The remaining rows of one shard must fit in half of the free space. Otherwise the follower stays paused until it gets space or an empty
directory. The tests use reserves of 15 and 60 MiB, not 2 GiB.
