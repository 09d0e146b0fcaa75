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
Run directories stay uncached, which leaves 1.1 requests per operation.

## One round trip for `stat` and `open`

`LOOKUP` and the `GETATTR` or `OPEN` after it each ask a server. Answering the second from the first gains about 8% and
60 µs of CPU per operation in mounts and servers. But `open(O_PATH)` followed by `fstat` sends the same two requests from
two system calls, and no field of either request tells them apart. That is not linearizable, so it is a switch that is
off. For the same reason `readdirplus` is not used: its attributes could only be given a timeout of zero.

## Source trees

`benchmarks/source-tree` on 1,178 entries of Boost, 12 servers, in seconds. The target was a third of GlusterFS's time.

| | `tar -x` | `ls -lR` | `find` | `rm -rf` |
|---|---|---|---|---|
| hlfs, idle machine, before the last change above | 5.3-8.0 | 0.65-0.91 | 0.29-0.39 | 5.8-6.0 |
| GlusterFS, the same runs | 9.5-11.4 | 0.64-0.86 | 0.49-0.64 | 3.2-3.6 |
| hlfs, busy machine, one run after it | 8.4 | 0.87 | 0.23 | 2.1 |
| GlusterFS, the same run | 8.4 | 0.83 | 0.66 | 3.0 |

The target is missed. These programs make one call at a time. `tar` as root makes five durable changes per file (create,
write, times, owner, mode) of 1-2 ms each, and `rm` one; GlusterFS acknowledges names without syncing them and answers
`ls -l` from a cache. Deferring the three attribute changes to `close` would save up to three fifths of `tar`'s commits,
but another mount could then see the old mode after `fchmod` has returned. It was not built.
