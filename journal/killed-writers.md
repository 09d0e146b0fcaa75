# A killed process ends after its writes, and an unlock follows them

## Problem

A mount buffers writes. When a killed process's writes made no progress for 3 s, the mount discarded them and released its locks, so that
the process could end and none of them followed its retry. With servers that paused for 6 s, SIGTERM thereby lost a 19-byte record whose `write`
had returned. The same timeout took [a congested link](bugs/queued-write-counts-as-stalled.md) for an outage, and released a lock
[before mapped stores](bugs/unlock-precedes-stalled-mapped-write.md).

## Options

| Option | Result |
|---|---|
| A longer timeout, or progress for each connection | Moves the loss to longer outages. Not built |
| The process ends at once, and the file's home delays the retry until it has recalled the writes | Right during a pause of the servers. But the home cannot tell a partitioned mount from a dead one, so it must admit the retry after a timeout. The writes can then only be lost or follow the retry. Not built |
| **The process ends when its writes have finished, as after a normal exit** | No loss and no late write, at any length of the outage below the operation timeout |

A process that ends during a partition, a retry that proceeds, and a write that precedes that retry cannot all hold: the retry has read the
file without the write. Of the three, only the first may be given up, because it costs time and no data.

The process waits only for files that it may have written. A call that has not returned is still canceled.

## Unlocks

An unlock first followed the writes of one process, so that a SQLite query would not flush up to 256 MiB of other jobs. That missed shared locks and the end of
a mount. It now [follows all writes of the client](write-fence.md#unlocks).

## Cost

In an outage, a killed process with buffered writes [ends only with the outage](bugs/killed-writer-waits-for-outage.md), or after the operation
timeout of 5 minutes. The mount then [retains its writes](write-fence.md#retention).
