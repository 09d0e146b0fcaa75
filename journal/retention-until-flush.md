# Retention of blobs and moved files until a flush

## Problem

The loss of all logs of a shard returns it to its last flush. That [destroyed older files](bugs/lost-log-loses-old-files.md) in two ways: the flushed rows
referenced blob files that a lost entry had deleted, and a move's source had erased a file that its destination had only in its log.

## Decision

Data waits for the flush that happens anyway. A blob file stays until its deletion is flushed. A move's source keeps the file's rows as a residue with the
inode, and asks the home every 30 s whether it has flushed them. fsck restores that copy if the move was lost. The source also waits while a member of the home
lags, for up to 10 minutes, which covers the other accepted loss: two lost disks beside a member that was down.

Each move costs one more deferred log entry and one to three small requests, outside any client's call. No move waits, unless its file returns to a retained copy.

## Options

| Option | Result |
|---|---|
| Flush for each deletion and move | Built twice, and undone: with 2.4 GB of rows, 40 changes per second left 19 GiB of replaced table files in 60 to 180 s |
| Never flush early | Not built. A server with 1 GiB of free space would fill by overwriting one file at 20 MB/s. So a server that is short of space flushes early, at an interval that grows with its rows: 18 s for those 2.4 GB |
| Flush every 250 ms while short of space | Built, and changed: the interval now grows with the free space. A server with 24 shards and 1.5 GiB of blob disks took 1.1 s for a log sync in a fault test. The machine was also loaded, so the cause is not proven |
| Remove a blob file at once if it was added after the last flush | Not built. RocksDB also flushes by itself, when its write buffers are full |
| Flush early when the waiting files exceed a share of the free space | Not built. A deletion has no size, and with 4 MiB for each, the deletion of small files would flush several times per second. The trend of the free space needs no sizes |
| Make a returning file wait for a lagging member too | Built, and undone: with one of four servers down, `rebalance wait` did not end within 240 s |
| Release a retained copy after a fixed time | Not built. The destination is down from the loss until the operator's command, so the time would end exactly when the copy is needed |

## Limits

- A replica [without space for a flush](bugs/full-follower-cannot-flush.md) does not retain deleted blobs.
- A rename that replaces a file of another shard can survive only on that file's home. The replaced file then stays deleted, as the client asked, and the
  replacing file is lost if its creation is.
- Two lost disks still lose the files that moved to their shard over 10 minutes earlier, if its third member has been down since. They then had no other copy.
  The same holds for a copy that was released early: for space, for a drain with five voters, or for a return of the file that the loss interrupts.
