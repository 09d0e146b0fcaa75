# Fewer FUSE requests

## Problem

With all kernel timeouts at zero, every path component is a request. The pipeline mix took 8.0 requests per operation,
and in this virtual machine a request costs the mount and its caller about 40 µs of CPU, mostly for wake-ups.

Figures: 12 servers, 4 mounts, 64 threads, 4 KiB files, an otherwise idle 32-core machine, two runs of 6 s per row,
before the reply thread of [fuse-threads.md](fuse-threads.md). Each row changes one thing.

| Configuration | Requests per operation | Operations/s | Mount CPU, µs per operation |
|---|---|---|---|
| Everything below that is on by default | 4.83 | 16,600; 17,100 | 223; 216 |
| No kernel timeouts for directories | 8.01 | 14,200; 13,100 | 269; 284 |
| `FLUSH` for read-only descriptors too | 5.12; 5.15 | 16,500; 14,600 | 224; 241 |
| Files of up to 16 KiB through the page cache | 5.08; 5.07 | 15,900; 15,900 | 226; 231 |
| No `FUSE_PARALLEL_DIROPS` | 4.83 | 16,200; 16,600 | 222; 219 |
| `--reuse-lookups` | 4.81; 4.82 | 18,300; 18,000 | 198; 200 |

Parallel lookups gain nothing measurable here, because each directory has one user and revalidation takes no lock. They
stay on for directories that many threads search. libfuse 3.14 cannot request them, so the mount edits the `INIT` reply.

## Directory entries in the kernel

These ways to revoke a cached entry were rejected after reading `fs/fuse/dir.c`:

- `notify_inval_entry` takes the parent's lock, which a `rename` or `rmdir` holds while it waits for the recall. It also
  unhashes the dentry, so `getcwd` would fail in every directory that a rebalance moves.
- With `FUSE_EXPIRE_ONLY` it takes the same lock, and a caller that wakes up late sets the timeout again.
- Checking the path at the last request and answering `ESTALE` cannot tell a path from a working directory.

So nothing is revoked. A timeout is at most 100 ms, lies within the leases of the directory and of its parent, and a
recall waits for it. The parent must be searchable by everyone, because a cached entry skips that check. The kernel
starts the timeout when the caller wakes up, so the wait counts from that thread's next request. If a pause makes that
later than the leases allow, requests below the directory are checked against the servers until the timeout is over.
The remaining assumption is that a caller that sends no further request wakes up within half a second of running time.

A timeout delays the next change of the directory, so only directories in continuous use get one. The first version
counted all lookups since the node was created. `rm -rf` of a tree of 1,178 entries that had just been listed then took
5.8-6.0 s, waiting at the directories; with only consecutive lookups counted it took 2.1 s (one run, on a busy machine).
Run directories stayed uncached, which left 1.1 requests per operation until
[short timeouts](mount-throughput.md#short-timeouts-for-new-directories).

A thread that has passed through 32 directories without changing anything gets 20 ms for every directory. `ls -lR` of 801
entries then sends 889 lookups instead of 2,711. `rm -r` and `tar` never qualify, because each change resets the count.

## One round trip for `stat` and `open`

`LOOKUP` and the `GETATTR` or `OPEN` after it each asked a server. The switch `--reuse-lookups` answered the second from the
first, for about 8% and 60 µs of CPU per operation. But `open(O_PATH)` followed by `fstat` sends the same two requests from
two system calls, so it was not linearizable and stayed off. [Read leases](read-leases.md) have replaced it.

## Source trees

The target is a third of GlusterFS's time. For the 801 entries (111 directories) of Boost.Spirit's `home`, as root:

| | FUSE requests before | after | Requests to servers after | Serial log writes per file, before and after |
|---|---|---|---|---|
| `tar -x` | 9,053 | about the same | 800 lookups, 800 creates, 690 writes, 912 attribute changes | 5, 3 |
| `ls -lR` | 4,180 | 2,358 | 115 layouts, 1,169 entry leases in batches, 42 others | |
| `find` | 1,111 | the same | 114 layouts, 1,157 entry leases in batches, 74 others | |
| `rm -rf` | 3,048 without `FORGET` | the same | 801 removals with 1,050 prepares, about 1,700 for listings | 1, 1 |

The guess that `getxattr` for labels and ACLs mattered was wrong: `ls` sends two and stops after `EOPNOTSUPP`.

Each change by itself, in seconds: three runs with only that change switched off, 12 servers on a 32-vCPU virtual machine.
The first row was each cluster's first run, which slows its `tar`; runs without an effect on `tar` took 2.4-2.8.

| Without | `tar -x` | `ls -lR` | `find` | `rm -rf` |
|---|---|---|---|---|
| (nothing) | 2.84-3.00 | 0.16-0.23 | 0.07-0.09 | 0.90-1.03 |
| Read leases | | 0.42-0.44 | 0.17-0.19 | 1.11-1.32 |
| Leased listings | | 0.32-0.33 | 0.14-0.16 | 0.96-1.41 |
| Prefetching one level | | 0.23-0.26 | 0.11-0.13 | 1.06-1.23 |
| Entry timeouts for scans | | 0.24-0.28 | | |
| `utimensat` in the log entry of the buffered write | 2.84-3.03 | | | |
| Skipping a `chown` that changes nothing | 2.93-3.38 | | | |
| Grants at `mkdir` | 2.53-3.30 | | | |

- Grants at `mkdir` remove two serial log writes per directory, but their gain was within the noise.
- A second prefetched level took `ls -lR` on a new mount from 0.19-0.20 to 0.17-0.18; a third gave 0.16-0.19.
- One caller leaves every server idle, so each log write waited for several sleeping processors. The loop now polls for
  1 ms after it submits a log write or receives a FUSE request: on a new cluster, `tar` 2.92-3.02 to 2.35-2.64 and `rm` 0.91-1.04 to 0.73-0.87.
- Passing the release of read leases to the holders saves `rmdir` six recalls. It was not timed by itself.
- Narrow layouts at 12 servers gave no gain beyond the noise in two runs.

**What is left.** `tar` and `rm` wait for 2,400 and 801 serial log writes; `rmdir` waits for the slowest of 12 shards and takes
2.3 times as long as `unlink`. Holders without entries could vote without a log write if they dropped their ranges early.
`ls -lR` is bound by the kernel's two requests per entry, at roughly 55 µs each: 2,250 of them already take 0.12 s of the
0.15 s target. Only an attribute timeout would remove the second. The kernel starts it when the caller wakes up, which no
lease of 100 ms can bound, so an `fstat` could be outdated. Deferring `fchmod` to `close` has the same defect. Neither was built.
