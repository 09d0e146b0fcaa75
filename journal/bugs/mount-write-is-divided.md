# A killed or unreadable write through a mount is stored in parts

Status: open

**Found by** a model that compared the documented limits with the promises of 0.1.0.

**Effect.** A write within one 4 MiB block must be atomic. During a `write` of 4 MiB, `stat` showed sizes of 1, 2 or 3 MiB. No byte is lost.

**Cause.** `fuse_fill_write_pages` ends a request after 1 MiB, after a partial page that is not cached, and at an absent source page.
It does not mark the last request.

**Partial fix.** For each request the mount reads the call's length from `/proc`, and stores the parts of a call of up to 4 MiB together.
Before, it did so only for appends and [some overwrites](small-overwrite-is-torn.md). The client sends the first block of a file whole.

**Second partial fix.** At the first part of a `pwrite`, the mount copies the whole call from the caller's memory. After a kill it stores all of it, unless it can drop the parts.
Beside a reader, 9 of 20 killed writers left a prefix before, and none after. In three alternating runs at a load average of 90, 40 calls of 4 MiB took 1.28, 1.11 and 0.85 s instead of
0.84, 0.82 and 0.81, and 4,000 calls of 1,000 bytes took 0.18, 0.19 and 0.18 s instead of 0.17, 0.23 and 0.17. `write` pays nothing.
A tester model found that the copy stalled a call for 2 s if its buffer mapped the page that the request had locked. It is now skipped if the first part is a partial page below the size of a file with a reader.
That tester also found a killed `pwrite` torn in 31 of 177 rounds (0.3.0: 33 of 121) if another process had a mapped store in one of its pages. The writeback probably stores the dropped bytes; no fix was tried.

**Failed attempts: the same for other calls.** Each removed the prefix, and caused a wrong answer that does not occur without it:

| Call | Prefixes, without and with the copy | New wrong answer |
|---|---|---|
| `write` at the position | The test of `dd` failed, and then passed | A parent that continued on the descriptor found the child's bytes after its own last write, in 13 of 20 rounds |
| An append | 13 of 40, and none | The kernel's size lacks the added parts, so another appender of the same mount got a wrong position, in 10 of 30 rounds |

**Remainder.** `/proc` has no length for [an unreadable call](unreadable-append.md), `sendfile` or `splice`. A killed `write` or append can leave a prefix,
as on ext4: `fuse_perform_write` adds the acknowledged parts to the size and to a position that other processes can share.
Dropping them [left zeros in the file](dropped-part-advances-position.md), so only the parts of a `pwrite` that nobody can have read are dropped.

**No refusal.** The kernel sends the next part only after the previous one has succeeded, and the signal comes later.

**Rejected.** A flush that waits for the end of the call deadlocks with a `READ` of a page that the next part needs.

**Tests.** `test_mount_large_writes.py` and `test_mount_divided_writes.py`, whose `test_terminated_writer_leaves_whole_writes_at_its_position` is an expected failure.
So is `test_terminated_writer_beside_a_reader_leaves_whole_writes` for appends.

**Cost.** One more copy of a divided write. In two pairs of runs at a load average above 250, 4,000 writes of 1,000 bytes took 0.23 and 0.30 s instead of
0.18 and 0.21, and 40 writes of 4 MiB took 0.76 and 1.10 s instead of 0.69 and 1.22.

**Proof for a killed call** (Linux 6.1 and 6.12). `fuse_perform_write` adds each acknowledged part to the position, and stops at the first error without another request. The mount must answer
the first part before the signal exists. It could copy the remaining bytes from the caller's memory, but the shared position would still end after the prefix, and the next write would replace them.

**No proof for an unreadable call.** Its parts could be held until the inode's lock is free, as [those of an append](unreadable-append.md) are. That was built for calls that extend the file, and undone:
a held write has returned before it gets its time, and a tester model found its `mtime` after another mount's later write in 39 of 40 rounds. A held append [now keeps the time of its last part](held-append-gets-late-mtime.md), but this attempt was not repeated.
An overwrite has a further obstacle, because `stat` and `open` wait only for a changed size, and so has `O_RDWR`, because a later mapped store could overtake the held write.
