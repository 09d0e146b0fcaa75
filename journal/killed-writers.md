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

Each release or conversion of a lock records the last buffered write of each file that the process may have written, and is sent once those have
finished (`FileState::order_unlocks_after`). That now includes `flock` and explicit unlocks. The wait belongs to the client, so it continues
after a kill. The kernel names no writer for a mapped page, so such writes delay every unlock of the mount. An exit does not wait for that unlock,
because no signal could end its wait.

Waiting for all writes of the mount would need no record of the writers, but each SQLite query would then flush up to 256 MiB of other jobs.

## Cost

In an outage, a killed process with buffered writes [ends only with the outage](bugs/killed-writer-waits-for-outage.md), or after the operation
timeout of 5 minutes. Writes that time out are lost with an error in the mount's log, whether their process was killed or has exited.
A lock request reads `/proc` once. Speed was not measured.
