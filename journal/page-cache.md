# The page cache of a file that is open on several mounts

## Problem

- An open descriptor never saw another mount's overwrite. An HDF5 reader in SWMR mode stayed at the old row count.
- The kernel writes back whole pages. A store through a mapping undid a `write` to the same page on Linux 6.1, and another
  mount's stores on every kernel.
- A descriptor with `O_RDWR` and `O_APPEND` was assumed to cache nothing, so a lock did not drop its mapped pages.
- SQLite in WAL mode kept 180 of 1,016 committed rows.

A FUSE server never learns of `mmap`. It sees only a `WRITE` with `FUSE_WRITE_CACHE`, and its only tool is
`fuse_reverse_inval_inode`, which writes back and drops pages.

## Noticing a change

| Option | Requests per second at the home, for 3,000 idle readers (computed) | Result |
|---|---|---|
| `FUSE_AUTO_INVAL_DATA` | One per `read` | Does nothing for mappings |
| Poll every 500 ms | 6,000 | Half of a small server |
| Hold each renewal until a change | 1,500 | `LeaderTracker` probes the followers every 200 ms during a slow request |
| **A renewal subscribes to one notification** | 1,500, as before | Chosen |

The notification is one-way, so no writer waits. The client answers it with its next renewal, at most every 500 ms, and a file
that is closed sooner sends none. A move or the end of a term also notifies. After a crash the regular renewal finds the next
leader. Twenty overwrites reached a mapping on a second mount after 1 to 487 ms.

A writer must not drop its pages for its own writes, which are concurrent. Each change adds 1 to `data_version`, so
`ChangeTracker` counts the versions that no own reply explains. The inode needs no new field.

## Writing only the stores

While a file is open with `O_RDWR`, the mount keeps a copy (the base) of each page that it gives the kernel, and writes the difference.

| Option | Result |
|---|---|
| One write per run of changed bytes | Small 64-bit integers in a new file give 512 requests per page |
| Read, merge and write conditionally in the client | Two more round trips |
| **A byte mask; the home merges, and repeats if the range has changed** | One request and one extent; 12.5% more bytes |

Bases have a budget of 256 MiB. Dropping the kernel's pages beyond it would cap the cache of every SQLite database, so a checksum
replaces the base instead. The write then reads the page from the home, and fails if the checksum differs.

| One run each, at a load average of 55 | Before | After |
|---|---|---|
| Two mounts store alternate 1,000-byte ranges of 8 MB | Wrong content, 1.5 s | Right, 2.2 s |
| One mount stores 400 MiB | 3.3 s | 4.9 s |

A wrong guess: the first version forgot the bases of dropped pages. But `fuse_writepage_locked` sends a copy and marks the page as
clean at once, so that `WRITE` can arrive after the invalidation has finished. An unlock waits for those too.

A partial `write` outdates the checksum of an evicted base. The first version then removed the base, so a later store wrote the
whole page and could silently undo another mount's bytes. Restoring the base at the `write` would cost a flush and a read each
time. Instead the page records the number of foreign changes so far: while that is unchanged, the stored page is the base.
Otherwise `msync` fails, also if the foreign change was to another page.

Before Linux 6.6 an `O_RDWR` descriptor must use the page cache, or `mmap` fails. Its appends are then cached at the size that the
kernel assumes. The mount drops those pages before it replies, while they still lie beyond that size.

## A write beside an invalidation

`fuse_fill_write_pages` unlocks a page before it sends the `WRITE`. Any `open` can then drop the page, and another thread can read it
again without the data. The page stayed outdated, also for the writer: with one mount, in 3 of 25 runs of 2 s.

| Option | Result |
|---|---|
| Drop the pages of every `WRITE` | Not built. A database would cache nothing that it writes |
| Store the data again | Not built. It could undo a later store through a mapping |
| **Drop them if another thread has read them since the previous `WRITE`** | Chosen: none in 25 runs. A single thread pays nothing |

The `WRITE` itself may hold the lock of its last page, which the mount cannot know. A timeout of 20 ms told the two apart only on an
idle machine, so the wait now continues while a helper thread is runnable.

## Shared memory

SQLite's WAL index is read without locks and describes two other files. Coherence would need an atomic write of many pages and
of those files at each unlock, and a checkpoint could still read a page between two of them. So it is refused.

The home recognizes the pattern, not the name: a client with record locks stores to bytes outside its exclusive locks. That
happens in SQLite's first recovery, before any commit. The client's locks then exclude all other clients. Reporting this as an
ordinary conflict lets short connections from several mounts take turns. A turn needs two more rules, because SQLite unlocks the
index before it closes the log, and keeps the database open while it retries: an unlock after mapped writes flushes the mount's
other files that are locked or open with `O_RDWR`, and the next mount's lock revalidates them. Writes to those other files are not
refused after the lock has expired.

## Cost

Medians in ms for one process, 4 servers on tmpfs, three alternating runs on 32 cores at a load average of 16 to 24. Reads use a second mount.

| File | Write before | after | Read before | after |
|---|---|---|---|---|
| 4 KiB | 1.03-1.21 | 0.84-1.09 | 0.54-0.58 | 0.43-0.52 |
| 100 KiB | 4.4-5.0 | 4.5-5.1 | 2.5-3.0 | 2.6-3.2 |
| 1-4 MiB | 17.7-19.5 | 18.0-19.5 | 11.6-12.9 | 11.1-12.5 |
| 1-4 MiB, `O_RDWR` | 17.8-21.0 | 18.3-20.2 | 10.0-11.7 | 11.4-12.7 |

At a load average of 55 the ranges overlapped too, except for the last reads (15.2-15.6 and 16.3-18.4). For the 504 files, the servers
counted the same requests before and after: 504 creates, 504 writes, 1,008 lookups, 523 attribute reads and 275 reads.
A read has one more FUSE request, the `FLUSH` of [file-locks.md](file-locks.md). With `O_RDWR` it also copies the data once more.

## The time of a write

The home used to timestamp the flush, so an index looked older than a data file that was closed after it.

| Option | Result |
|---|---|
| The request carries the age of the write | The upload and any retry add to the time, which reorders two writes of one process |
| The client's hybrid clock | If its wall clock is behind, it stands still between two replies |
| That clock, advanced by monotonic time since the last reply | A lead from one wrong clock would never decay |
| **The same, from the server's wall clock** | Chosen; each reply to a client has 10 more bytes |

Only the last was built.
