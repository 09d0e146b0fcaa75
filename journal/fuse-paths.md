# Which directories the mount keeps current

## Problem

`..` and `getcwd` follow the kernel's entries without a request, so the mount repairs the entries of directories that
processes hold ([fuse-semantics.md](fuse-semantics.md#moved-working-directories)). It learned of those from `chdir`, `opendir`,
a scan of working directories, and any request that came 200 ms after a lookup. An idle `O_PATH` descriptor matched none of them,
and `unlinkat(descriptor, "../file")` removed a file of the former parent.

## Options

| Option | Result |
|---|---|
| `default_permissions` | Exact, but a round trip per component ([fuse-permissions.md](fuse-permissions.md)) |
| Hold a lease for every directory node | The kernel keeps unused nodes until memory is short, so one `find` would cause renewals forever |
| Make the kernel drop unused entries | On Linux 6.1 only `d_invalidate` does that, and it harms the used ones |
| Refuse a request for an ancestor that no lookup of that thread has just returned | Needs no path, but the root has no lookup, so absolute paths would be refused too |
| **A node is referenced from each request until scans of `/proc` no longer find it** | Chosen |

Every reference begins with a request, so the rule has no gap, and it does not depend on how long a scan takes. The earlier guess that
`/proc/*/fd` is too large to read was too pessimistic: with 5,500 to 6,900 descriptors in 500 to 800 processes, a mount with one open
directory used 2.7, 1.5 and 2.2% of a core, and `5249ced` 0.4%. The interval grows from 1 s to 10 s to aim at 2%.
An idle mount without references does not scan.

`NodeReferences` has that rule, `PathMonitor` keeps each referenced directory leased or under a check, and `RequestGuard` refuses calls.
Three timed cases went away: the 200 ms after a lookup, the age of a deferred refusal (now the registers of the call must be the
same), and the age of a link with `..` (now part of the call's state). Without entry timeouts, the first request after `..` is always
for an ancestor of the checked directory, and `AncestorCheck` needs no scheduling margin.

## What the wider rule required

- A directory that was merely looked up must not take the entry from a node that a process has entered under the new name. Its repair is
  deferred until a scan or a call with `..` shows a holder.
- For the same reason only held directories get the notification of their removal, which drops whichever entry has the name.
- The mount's own `rmdir` and `rename` start no check, because each request for an ancestor inspects its caller while one runs.

The cost is the renewal of a directory's lease for up to three seconds after its last use, and that a remote rename or `rmdir` in that time
waits for this mount. A rename of a directory that the other mount had just used took a median of 9.5, 7.4 and 8.6 ms, and an `rmdir`
6.1, 4.1 and 6.2 ms, at a load average of 70. Both took 41 to 44 ms at `5249ced`, which waited for its entry timeouts.

## Renewals only for held directories

The rule above renewed every directory that any request had passed, twice per second, for three scans: 3 to 30 s. A workflow uses each task directory briefly, so
renewals were 82% of a mount's requests, and the loop that started them took 9 ms. The limit is no request for a directory that nobody holds.

The mount reads each caller's system call anyway, and few calls can leave a reference that it does not see.

| What the directory has | Renewals |
|---|---|
| Only ordinary calls (`kUsed`) | None. While the lookup's lease lasts, its recall still starts a repair, which covers calls in progress |
| An open file or directory at or below it | Until the `RELEASE`. A file counts for the link through which it was opened, which this mount's renames move. After an open without a lookup, also for those of up to 7 other descriptors |
| `O_PATH`, `openat2`, `chdir`, the open of a FIFO or device, or any call that is unknown or unreadable | For three scans, and while they find the reference |

Open nodes are listed every 500 ms instead of being marked: a mark would outlast each short open by three scans. Leaving out open files was the first plan, and wrong:
`/proc/PID/fd` then keeps a former path after a remote rename. It now follows for as long as the file is open, where it did for three scans.
The first version used the file's latest name besides the opened one. A tester model found two sequences with a second link in which both were wrong.

One run each, on an overloaded machine, so only counts:

| | Before | After |
|---|---|---|
| Attribute requests per directory that one `find` visits, beside 15,000 descriptors | 81.8 | 4.6 |
| Seconds of renewals after it | 39 | 5 |
| Requests per second of an idle mount that has used 3,000 directories | 651 | 119 |

One case is later than before. A process that reopens an open descriptor through `/proc/self/fd` with `O_PATH`, and closes the original, sends no request for the new one.
Its path in `/proc` follows a rename only from the next scan on. `..` and `fchdir` are still exact.

## Two races

**The announcement.** A rename waits for the mounts that have asked for the directory's name since the recall. That request travels just before the
recall's reply, and the server used to execute them in this order. Later, probably since a shard's requests are queued, about 30% of the renames returned before `getcwd`
had followed. The reply itself now requests the announcement: 0 of 390.

**A repair beside a rename.** The kernel moves an entry during the repair's lookup, and the node table followed only when the resolving thread had returned.
A lookup or a rename in between left the node in different directories for the two, and `d_splice_alias` then failed a later rename with `ESTALE`. Four processes on three mounts
that rename directories among six names saw that 22 times per 17,000 successful renames. Such lookups now wait for the repair, and an overtaken repair is discarded:
2 per 13,000. The cause of those is not known.

## What remains

The guard still reads the path of a holder's call. Without it, the holder's absolute paths would get `ESTALE` while the mount is late.
An unreadable path now counts as containing `..`; before, it counted as safe.

A caller that is preempted between `..` and its request for longer than the repair and 3 ms is not noticed. Refusing each holder's next
call with `..` would close that, but `mkdir` does not repeat a refused lookup, so calls that are right today would fail.

On Linux 6.1 under emulation, with the host's load average near 60, four tests of moved directories failed: one `getcwd` was outdated
and three tests got `ESTALE`, one of them for 30 s. No `..` named the former parent. All four passed at a load of about 25, where a move took 0.24 s, which
is close to the limit of the wait for the repair. Two changes followed, whose gain was not measured: a refused call prompts another attempt,
and the repair takes its path from leases.
