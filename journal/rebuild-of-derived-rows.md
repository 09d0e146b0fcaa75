# The rebuild of derived rows after an accepted data loss

## Problem

An accepted loss returns one shard to an earlier state, behind transactions that other shards have committed. The first repair had one request and one
stage for each kind of damage, 624 lines. It refused everything after a lost handoff, widening or grant, and after a lost move whose two inodes differed. Six
of its own bugs were fixed, and [two](bugs/recover-leaves-partial-transactions.md) [stayed](bugs/repair-discards-late-write.md). The shard also served
between the recovery and the repair, so clients could read and change an outdated inode.

## Decision

A shard that has returned to an earlier state is still consistent in itself. So only rows that copy another shard's state can be wrong: forward rows, ranges
and entries. All three derive from inodes, with their name sets and grants.

- **One server operation.** A shard reports a view of a file's rows, and a transaction makes the rows of several shards match edited views, if the views
  are unchanged under its locks. fsck takes all decisions, in three functions from views to views.
- **The scan only selects files.** It may run under load, where its violations can be false. The views are read again and validated at the commit.
- **A differing duplicate is copied** to `/lost+found` before it is erased, and any change of it meanwhile fails the erasure. Content is compared by a
  digest of its extents, never by times or versions.
- **`cluster recover` runs the rebuild.** It first recovers the map group, and sets `awaits_rebuild` there for each shard that has lost the logs of a majority.
  Those shards were not serving anyway, and stay so until the rebuild ends.

## Options

| Option | Result |
|---|---|
| Stop all clients and moves for the rebuild | Not built. One scan of 900 million files takes an estimated 2 to 4 hours, against seconds for the recovery |
| Stop the shards that have rows of an inconsistent file, and write their rows directly | Not built. A wide directory has rows on every server, so under load that is nearly all of them. Running moves would have to end first, and an interrupted rebuild would leave half of its writes |
| Derive grants from ranges, so that no entry is erased | Not built. The result need not follow any layout table, and a directory of epoch 1 cannot be marked unsettled. Erased entries cost one transaction for each file instead |
| Give the duplicate's rows a new file id on its shard | Not built. The block rows of a large file exceed one log entry, and a crash between two entries would divide the file |
| Delete `Inode.departure_*`, and always merge the names of a duplicate | Not built. Every lost rename with its move would leave both names. Two of the three fields stay, and decide only about names and attributes |
| Make every shard wait that a recovery unblocks | Not built. The usual recovery, without a dead server after a power loss, loses nothing, and would stop its shards for a whole scan |

## Limits

- After `log/reset`, or if a surviving member has an old disk that nothing has detected, the shard serves before the rebuild. A client can then read an
  outdated duplicate. The rebuild keeps its changes, in `/lost+found` if they conflict.
- The scan is that of fsck, on one machine, and runs at least twice. The waiting shards are unavailable for that long.
