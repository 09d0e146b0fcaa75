# One history id, and an explicit restore

## Problem

A restore looked like a restart, so two histories shared their terms, log indexes, map versions and file ids. Five open bugs had that cause:
[staggered copies](bugs/staggered-copies-serve-without-consent.md), [an abandoned backup](bugs/abandoned-backup-overrides-restore.md),
[later servers](bugs/later-replacement-overrides-restore.md), [a rolling backup](bugs/rolling-backup-elects-no-leader.md) and
[a client's lost map](bugs/client-keeps-lost-map.md). The earlier fixes each recognized one case: a check of a map's sender, two copies of a
last-map record, a refusal to give an empty server its id, and an exception for format 1. They are deleted.
[history.md](../docs/internals/history.md) describes the result.

## Options

The alternatives were rejected by reasoning; none was built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| The id | A history id beside the permanent creation id, and a list of abandoned ids in the map | A new creation id. Each blob disk would need a rewrite, also one that is unmounted. An old disk would look foreign, and no longer catch up by itself |
| The order of two histories | The list | Wall time or a counter. Two restores of one backup get equal counters, and a wrong clock would let the abandoned one win |
| The evidence of a restore | The log's sequence number, copied to the witness every 100 ms without a sync | A counter in both directories every 10 s. It adds syncs to the log's device, and misses a copy from the last 10 s |
| A missing witness file | Counts as a restore, because that is how copies arrive on new machines | Ignoring it. The price of the choice: a witness directory that no restart survives makes each restart of a majority need the command |
| A witness directory that was restored file by file | Not recognized | Storing the file's own inode number and birth time. Each copy or move of a whole local cluster would then need the command, and block images would still pass |
| The first voters | Only the servers with the longest log | All members. Copies from a rolling restart have different configurations, and a majority of older ones could elect a leader without the newest |
| Choosing the logs | After all servers have suspended their replicas | From the status of running servers. On a serving cluster, writes after that sample would be lost |
| The commit | A durable plan on every server, then one server decides | One request for each server. After a crash between two of them, the remaining servers would count as abandoned, and discard the newest copies |

## Costs

- A shard whose newest copy is on one server has one voter until a second member has caught up.
- Two restored directories in one group now wait for the operator, also beside a current third one. They might have been the only ones with a committed entry.
- The command ends all clients, also those that have seen no lost change.
- The main job's calls get no further request or log entry. A busy server starts ten short threads per second.
