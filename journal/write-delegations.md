# A file's home recalls the writes of other mounts

## Problem

A mount answers a `write` from its buffer, and a store through a mapping causes no request at all. The home knew of neither, so it could not order them
against another client's call. That one cause gave five bugs:

- an open missed [mapped stores of a process that had ended](bugs/mapped-writes-visible-late.md), and [writes before a `syncfs`](bugs/syncfs-skips-buffered-writes.md);
- [a flush](bugs/distant-flush-replaces-explicit-mtime.md) or the writeback of a store replaced an `mtime` that was set later;
- [a store to an outdated page](bugs/mapped-store-of-former-value-is-lost.md) changed no byte, and was lost.

## Design

A mount that has a file open for writing holds a **write delegation**: an entry in the file's attributes. It is shared, so several mounts can hold one.
As part of the inode it survives failovers and moves with no code of its own, and every reply shows the holders. It expires with the client's handle.

**Invariant:** a `write` on a mount returns only if it is committed, or the mount has acquired a delegation and not released it.

| Call of another client | The holders first |
|---|---|
| Open | Commit their writes and stores |
| Setting `mtime` | The same. So does the calling mount |
| `stat`, `fallocate`, setting setuid or setgid | Commit their writes |
| [Truncation, hole](concurrent-truncations.md) | Commit their writes, and their stores in the removed range. Afterwards they drop their outdated pages |
| `fsync` or `close` after a change | Drop their outdated pages and update their size, if they have the file open with `O_RDWR` or [`O_APPEND`](bugs/unlocked-append-position.md) |

A recall leaves the delegation in place, so a reader that polls a log never makes its writer wait. The home waits one second and then refuses the call for a
retry. The holder recognizes the retry and answers for the writes of the first attempt; otherwise a streaming writer on a slow link would starve the open.

Recalls wait for writes, so [a write never waits for a recall](bugs/mutual-recalls-deadlock.md).

| Step | Carried by | Otherwise |
|---|---|---|
| Acquisition | The create, or the truncation of `O_TRUNC` | One commit in the open of an existing file |
| Release | The write of `close`, unless the file has `O_RDWR` or `O_APPEND`; or a rename, link or unlink within 200 ms | One deferred commit in the background |

`FLUSH` does not tell whether a `close` is the last. If a write follows that release, it first waits for a new acquisition,
and the file is not released early again. Any release may be lost, because the answer to the next recall replaces it.

A file has at most 64 delegations, since each is copied in every reply and write. Further mounts commit each write before they answer it.

## Expiry

After 15 s without a renewal, the next recall or another client's change removes the delegation. The holder's buffered writes still arrive later,
unless they [would replace such a change](write-fence.md).
The holder itself [stops buffering after 10 s](bugs/write-after-expired-delegation-is-missed.md).
Its mapped stores are written too, but one that restored a former value cannot be detected. So if another client has changed the file meanwhile, the next
`msync`, `fsync` or `close` after a writeback fails with `EIO`. Those calls take one more round trip to find out.

## Collecting stores

An invalidation writes dirty pages back, but also drops the clean ones, and [a direct read may have pinned them](bugs/direct-read-into-mapping-is-lost.md).
So the mount fetches the pages with `FUSE_NOTIFY_RETRIEVE`, and invalidates only those that differ from their bases. It never writes the retrieved bytes:
a page may be in the middle of a read or a write, and its bytes would count as stores.

A comparison reads every cached page at each call, which a database's unlocks cannot afford. An unlock or a search for holes therefore compares only
on a mount that has seen `O_DIRECT` in the last 10 minutes. A recall always compares.

## Rejected

| Option | Why not |
|---|---|
| Registrations in the leader's memory | Each failover or move would delay all opens until every client has registered again |
| Exclusive delegations that a recall revokes | Each `write` after another mount's open would wait for a commit |
| No recall at a `stat`, so that `ls -l` waits for no writer | The first design. It [gave wrong sizes](bugs/stat-misses-returned-writes.md) |
| An immediate release at `RELEASE` | The rename's lookup would wait for that commit. With a delay of 50 ms, `RoundTripTest` counted five round trips for a rename instead of four |
| Delegations for library clients | They open without a round trip and have no mappings. Their writes remain ordered by their flush and their reported age |

## Cost

A dead or paused mount delays opens and each `stat` of the files that it has open for writing by up to 15 s.

Medians of 150 sequential calls in milliseconds, in three alternating runs: three servers on tmpfs, two mounts, three processors, at a load average of about 130.
The first two rows are within the noise. Tail latency was not measured.

| Sequence | `020d796` | With delegations |
|---|---|---|
| Create, write 4 KiB, close, rename; then `stat` and read on another mount | 4.80, 6.48, 6.07 | 5.28, 6.25, 6.12 |
| The same with `O_RDWR` | 5.22, 6.01, 6.47 | 4.80, 5.98, 5.82 |
| Open an existing file, append, close | 1.26, 1.34, 1.45 | 1.60, 2.06, 1.58 |

The recalls of a `stat` and of a truncation came later, together with the [probe before a write](bugs/open-misses-write-after-stopped-clocks.md) and the [fence](write-fence.md).
Median / p99 in milliseconds of 400 sequential calls (50 in the last row), in three alternating runs: three servers in memory, two mounts, three processors, at a load average of about 130.
The first two rows are within the noise.

| Call | 0.3.0 | With these changes |
|---|---|---|
| `mkdir`, link, read, write 4 KiB, rename, then `stat` and read on another mount, unlink | 13.6 / 49, 14.1 / 23, 14.5 / 34 | 12.9 / 29, 13.7 / 26, 12.9 / 36 |
| `stat` of a file without a writer | 0.32 / 1.1, 0.34 / 1.0, 0.31 / 1.8 | 0.28 / 0.9, 0.31 / 1.5, 0.28 / 0.9 |
| `stat` of a file that another mount has open for writing | 0.32 / 0.9, 0.32 / 1.0, 0.32 / 1.0 | 0.71 / 1.5, 0.74 / 1.3, 0.62 / 1.1 |
| The same with a buffered write | 0.33 / 0.9, 0.33 / 0.9, 0.33 / 0.7 | 1.36 / 4.5, 1.66 / 7.6, 1.50 / 8.8 |
| `truncate` of a file that another mount has open with `O_RDWR` | 1.42 / 8.0, 1.37 / 2.8, 1.15 / 7.7 | 3.02 / 9.7, 2.58 / 9.3, 2.63 / 9.1 |
| `write` on a mount that was idle for 70 ms | 0.19 / 0.8, 0.18 / 1.2, 0.19 / 1.5 | 0.85 / 2.2, 0.83 / 1.3, 0.82 / 1.3 |
