# Operations that exceed one log entry

## A bucket with too many names

A handoff moves a bucket in one log entry of at most 8 MiB. All names `.NAME.XXXXXX` of one `NAME` share a hash, and about
19,000 of the longest blocked their handoff until somebody deleted some, which breaks P5.

| Option | Result |
|---|---|
| Stage the entries in several steps | Not built. It needs staging, a delta under the lock and cleanup, as a move has, for a case that rsync itself never creates |
| Hash the names beyond a limit differently | Rejected. A lookup could no longer compute a name's holder |
| A counter row per bucket | Rejected. One more write for every such create, and one more row to hand off and check |
| Refuse the name, after a scan of its bucket | Chosen |

Only names of that form are checked, and only if the shard has at least 16,384 entries of the directory, so other creates
scan nothing. The limit leaves room for 2,500 other names of the maximum length. The error is `ENOSPC`, as for a full
directory index of ext4. The handoff keeps its own size check, for names that were searched for a collision.

## A long truncation

A truncation removed as many of the last blocks as fit into a log entry and committed that size, repeatedly. Other clients
saw these sizes, and a crash could leave one. Every step also scanned all remaining blocks.

It now sets the size and `allocated_bytes` in its first entry, and marks the inode if block rows remain past the size. Reads
stop at the size anyway. A queue, which follows the mark through moves, deletes the rows. A write or another change first
finishes that deletion, so a larger size never exposes old data. The alternative, a generation number in every block key,
would let writes continue at once, but changes every key and every scan for a delay of one log entry per GiB.

A truncation to a size other than 0 counts the bytes of its rows [in steps](bounded-steps.md).
A punched hole stays a sequence of entries, like a write of several blocks.
