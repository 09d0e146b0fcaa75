# The roofline of a mount's system calls

## Problem

In the [main job](five-voter-figures.md), eight mounts use 7.5 cores for 5,000 calls per second, which is 1.5 ms per call. The mutations' p50 is 4 ms.

## Where the time goes

One mount of `eb74236` under `workflow_load`: 32 workers, 625 calls per second, six servers, four processors of a shared machine. With four processors no thread polls.
Probes in the mount counted for 8 s. They were not kept.

| Per call | |
|---|---|
| CPU time of the mount | 0.58-0.66 ms; 65% of it in the kernel |
| FUSE requests | 15.5, of which 14.8 are `LOOKUP` and `GETATTR` |
| Messages from servers | 4.4. Each read is three, because two followers attest the term |
| Lease renewals | 0.7 |
| Reads of `/proc/TID/syscall`, and of the caller's memory | 1.8 and 2.3 (`strace`, at 100 calls per second) |
| System calls | About 75 (the same), without the scans of `/proc` |
| Times that a thread of the mount sleeps | 3 on busy processors; up to one per FUSE request on idle ones |

| One step, p50 | µs |
|---|---|
| The mount's code for a leased `GETATTR`, and for a leased `LOOKUP` | 2, 6 |
| Writing the reply, which wakes the caller | 10 |
| From that until the caller's next request has been read | 36; 22 if the loop polls |
| The first `GETATTR` of a path, which inspects the caller | About 80 |
| A lookup that asks the servers | 340 |
| A create, unlink, rename or link at the servers, on a disk | 1,350-1,800 |

`perf` gives 38% of the mount's time to wakeups and context switches, 12% to `send`, and no function of the mount over 1%.
**So a request of the kernel costs about 50 µs, of which a tenth is the mount's code.** The rest of the 1.5 ms is polling.

## Roofline

K is a request of the kernel, R a read from the servers, and W a request with one replicated log write. W has two round trips, and five syncs of which three are awaited in parallel.
A path has D components below the mount point. The floor is what the kernel's protocol and the [stopped clocks](stopped-client-clocks.md) require: two K per component, and one R for the last name.

| Call | K | Serial requests, `eb74236` | Now | Serial syncs | Floor at D = 8: CPU time of the mount, latency on loopback, ms |
|---|---|---|---|---|---|
| `stat` of a file, or of a missing name | 2D + 1, or 2D | R | R, during the K | 0 | 0.35, 0.85 |
| `open` for reading | 2D + 2 | R | The same | 0 | 0.35, 0.9 |
| `fstat` | 1 | R | R | 0 | 0.1, 0.35 |
| Create | 2D + 3 | R, W, R | R during the K, W | 1 | 0.4, 2.3 |
| `mkdir`, `symlink`, `unlink` | 2D + 2 | R, W | The same as create | 1 | 0.4, 2.3 |
| `rmdir` | 2D + 2 | R, W | R, W | 1 | 0.4, 2.6 |
| Rename of a file | 4D + 3 | R, W | The same as create | 1 | 0.65, 3.2 |
| Link of a shared reference at depth 3 | 2D + 9 | R, R, W and a prepare | R, W and a prepare | 1 | 0.55, 3.4 |
| `close` of a small file | 2 | W | W | 1 | 0.1, 1.5 |
| `stat` through a symbolic link with N `..` | 2D + N + 6 | N + 4 R | 3 R | 0 | 0.7, 2.3 |

The last column is computed from the steps above, with 15 µs of CPU time for K, 80 for R, 30 for W, and 1.4 ms of latency for W.
**At this depth a p50 of 2 ms is below the floor.** It needs fewer K, or a faster W.

## What was changed

[Repeated reads within a call](reads-within-a-call.md) are gone. An [early last lookup](early-operand-lookup.md) was built and removed. The directory at which an absolute path
enters the mount is first tried at the previous path's depth: 6 system calls instead of 18 for a mount point at depth 5. That search was 2.7% of the profile, and its gain was not timed.

All together, in two alternating pairs of the run above on a tmpfs, at load averages over 150: the mount took 660 and 602 µs per call before and 611 and 565 after,
and a server 14.5 and 13.8% of a core before and 13.3 and 12.3% after. The latencies of those runs rank nothing.

## The mount's system calls, by call

`strace -f` of a mount with [stable directories](stable-directories.md), on 5 servers. Medians of 10 serial calls at D = 8, by an absolute path.

| Call | All | Replies to the kernel | Messages sent | Reads of `/proc/TID/syscall`, of the caller's memory | `getpid` and `tgkill` |
|---|---|---|---|---|---|
| `stat` of a missing name | 69 | 16 | 3: the lookup and two attestations | 1, 1 | 16 |
| Create | 82 | 19 | 4: those, then the create | 3, 2 | 18 |
| `mkdir` | 79 | 18 | 4 | 2, 2 | 18 |
| Rename within a directory | 148 | 35 | 4: both lookups share their packets | 5, 10 | 36 |
| `close` after a small write | 7 | 1 | 1 | 0, 0 | 0 |

No renewal or ping is left in these medians, and each change has the three round trips of the roofline. **What remains of its latency is the kernel's two requests per component,**
each of which wakes the mount and the caller. The last column is `KernelNotifier::is_own_thread`, once for each `GETATTR`. These calls do not sleep, and were left: a cache
of thread ids would have to follow their reuse.

## Not built

**Polling only for a path's next request.** The main job's steady state on 32 processors, one run each, on a host with other tenants:

| Polling | A mount, % of a core | Mutation p50 / p99, ms |
|---|---|---|
| As now: 500 µs from a utilization of a third (three other runs) | 110, 113, 101 | 4.7 / 18, 7.8 / 406, 4.1 / 14 |
| 150 µs after each reply to `LOOKUP` or `GETATTR` | 70 | 5.3 / 16 |
| None | 64 | 6.6 / 23 |

The second rule saves a third of the CPU time. But its cost in latency is within that noise, and the reply thread, which gives a sixth of the [peak throughput](fuse-threads.md), follows the first rule.
The next step is to compare both on a quiet machine, also under `pipeline_load`.

**Entry timeouts for shared ancestors.** The kernel still sends the `GETATTR` of each component, and a call that ends at a cached directory must wait for its timeout.
With 50 ms, an estimated 4 of 15.5 requests would go. Each `realpath` and `mkdir -p` ends at every ancestor, and would stall or turn the caching off.

**Planning each call once.** It can save at most the 5 µs of each request, a tenth of a path's time.
