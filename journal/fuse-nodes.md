# One kernel inode per file

## Problem

The first design gave each name its own node ([fuse-semantics.md](fuse-semantics.md)). Ordinary programs then got wrong results:

- Mappings through two hard links had two page caches, and one `msync` overwrote the other's bytes.
- The redirect of large files to a shared node made a revalidation return another node id. `d_invalidate` then detached a
  container's read-only bind mount, and the container overwrote the shared reference.
- `/proc/PID/fd` showed such files as `(deleted)`.

Now every file other than a directory has one node. That exposes the two shortcuts which the node per name had avoided.
The kernel functions below were read in Debian's 6.1.197, and the FUSE parts also in 6.12.124.

## `link` with a cached count of 0

`fuse_entry_unlinked` decrements whatever the latest reply has stored. A lookup that the servers answer between the commit of
an `unlink` and that decrement makes the kernel count the removal twice, and `vfs_link` fails at 0.

| Option | Result |
|---|---|
| Always report a higher count in lookups | Rejected: `IN_DELETE_SELF` needs a count of 0, and `stat` stores the true count anyway |
| Make the kernel discard lookup replies during a removal | Rejected: it would discard the size too, which `mmap` uses without asking |
| **During a removal, lookups of other names report one more, and `stat` replies are discarded** | Chosen |

The removal lasts until the caller has woken up, which no reply shows. Two events prove it: that thread's next request for
the node, and the release of the parent's lock, which a notification waits for. A timeout would either be unsafe or lose the
`IN_DELETE_SELF` of `rm a; rm b`; with the lock, 20 of 20 arrived.

A third party can still make the count too low: another mount links the file after the lookup of `unlink`. The kernel then
stores 0, and discards the reply to a lookup that overlaps its decrement. Such a lookup first has a helper thread `fstat` the
inode, through `open_by_handle_at`, because a path would block on the lookup itself. That call needs root. A precondition on the
link count at the servers would cover other mounts too, at the price of a field in two transactions. The race was found by reading.
The removal itself [corrects the count](bugs/link-count-zero-after-removal.md) too.

## `rename` between two names of one inode

`vfs_rename` returns 0 without a request. That is wrong if another mount renamed the source to the target between the two lookups.
The target's lookup now returns a private node if the thread's previous lookup found the same file, the call may be a rename, and
the file did not provably have both names. `OPEN` of a private node gets `ESTALE`, so it never has pages.

Returning the private node for any two consecutive lookups would be simpler, but `open(a, O_PATH); stat(b)` would then detach a mount on `b`.
Callers without a thread id share a list of unfinished lookups, and never lose an existing entry.

## Measurements

Three servers on tmpfs, 32 cores, a load average of 30 to 75 from other work, Linux 7.3.

| | Without the rule | With it |
|---|---|---|
| False `ENOENT`: two processes link and unlink one file, a third calls `stat` | 14 of 1,329 | 0 of 1,214 |
| Both of two equal renames on two mounts succeed | 72 of 600 | 0 of 600 |

The cost is the inode's lock, which the kernel holds during each `link` and `unlink`. Eight processes that link and unlink one file
on one mount reached 1,818, 1,639 and 1,215 calls per second, alternating with 2,681, 2,900 and 2,077 for `5249ced`, which also
had entry timeouts, read leases and link-time optimization. The bound is one mutation latency per call, so at 8 ms it would be
125 per second for each file and mount. No FUSE server can avoid that with one inode.

## Other ways to lose a bind mount

Reading the callers of `d_invalidate` showed two more:

- Eviction above `--max-inodes` dropped the entry of a file that was a mount point. It now skips every
  [referenced](fuse-paths.md) node, and the scans read `mountinfo`.
- Any user could detach the mounts below a directory of mode 700 by calling `stat` on a name in it, because `EACCES` fails the
  revalidation. Only `ENOMEM` and `EINTR` leave the entry alone, and programs repeat a call forever after `EINTR`. So such a lookup
  gets `ENOMEM` if a mount is below it. Letting it succeed and denying the next request was rejected: `O_PATH` sends none.

Directories keep one node per name. With one per directory, `__d_unalias` could fail any lookup during an unrelated rename.
