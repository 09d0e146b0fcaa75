# The cost of a mount without kernel caches

## Problem

Since [stopped clocks](stopped-client-clocks.md) removed the kernel's entry timeouts, four mounts served 14,000 operations per second with 4 KiB
files instead of 38,000, and a mount used 19% of a core at 170 calls per second. **Most of that loss remains.**

## Profile

A mount's event loop is saturated at the peak. With the first four changes below, it spends 216 µs per operation, on an idle machine with 32 vCPUs, 12 servers,
4 mounts and 64 threads. Ten times GlusterFS's rate would allow 114.

| Part | µs |
|---|---|
| User space, for 9 FUSE requests; no named function has over 2% of the samples | 118 |
| `send` and `recv` | 32 |
| `/proc/TID/syscall`, nearly three times | 17 |
| Reading `/dev/fuse` | 16 |
| The caller's start directory, and the prefix of a change's path | 15 |
| The caller's paths | 6 |

The reply thread is the next limit: at 13 µs for the wakeup of each caller, it allows about 33,000. On separate machines with two cores, a leased lookup
takes about 0.18 ms, so the 18 of a rename at depth 9 cost more than a round trip.

## Each change

| Change | Its own gain |
|---|---|
| Paths are read on the loop's thread, with `process_vm_readv` | 600 to 430 µs of CPU per operation at the peak (one pair of runs, load average 60); 12.5 to 11.3% of a core at 167 calls per second (one pair) |
| [Predicted operands](mutation-round-trips.md#predicted-operands) | One round trip of three; 548 to 510 packets per second at 167 calls |
| A sole holder's page is a listing | One round trip instead of three. `find` on loopback did not change measurably |
| A lease that only keeps a name current is renewed half as often, an unused one not at all, and batches are by server | With the listing, 510 to 438-458 packets per second, on 9 servers |
| Scans of `/proc` use relative names, and 1% of a core instead of 2% | Not timed by itself |
| The [socket thread](socket-thread.md) sends from 10% saturation | 17,992, 18,041 and 16,728 to 20,066, 19,136 and 18,660 operations per second |

Without the last row, three runs that alternated with `5249ced` gave 18,128, 18,865 and 15,264 against 34,935, 38,538 and 35,287. `ls -lR` of 1,178 entries
took 0.73-0.93 s against 0.16-0.19, as before these changes.

At 167 calls per second, side by side with `3c0bcf4` at load averages above 100, a mount used 14.8, 12.8 and 11.3% of a core against 16.5, 11.7 and
12.1%, which is no measurable gain. It had 1,790 context switches per second against 2,140. With a mount for each of 25 workers, one pair of runs gave 79 against
100% for all mounts.

**Reading memory on the loop's thread can deadlock**, because the caller's address space may be locked by a thread that waits for the mount. A standby thread
therefore runs the loop while such a read is blocked. It looks once in 50 ms, so a read makes no system call for it.

## What lost

- **Receiving on the socket thread too:** 20,861, 19,407 and 18,097, no better than sending alone.
- **Polling for a serial caller,** by counting half of each short wait as utilization. `ls -lR` took 0.72-0.74 s against 0.74-0.83, and `tar` became slower.
  It was on in the runs of the table's last row, where a saturated loop polls anyway.
- **Polling for 50 µs after each reply,** since a path's next request follows at once. With three servers on the same three processors, a serial `stat` at depth 8 took 0.67, 0.74 and 0.82 ms
  instead of 0.71, 0.78 and 0.91, and a `link` 2.03, 2.15 and 2.34 instead of 2.14, 2.34 and 2.49. With 150 µs two of three runs were slower. That is too little for a second polling rule.

## Not built

- **Planning each call once.** In a profile of the workflow benchmark's load, the reads of the call, of its paths and of its first directory took 1.5, 1.4 and 1.4% of the mount's CPU time.
  The handlers of `LOOKUP` and `GETATTR` took 23%, and writing replies 21%. A `stat` of a missing name took 1.4 ms, and an `fstat` with the same round trip 0.36, so the number of FUSE requests is what counts.
- **Entry timeouts below an uncached first component.** That lookup could confirm the whole path. But `openat(descriptor, "../x", O_PATH)` and the
  kernel's own `EISDIR` send no request if `x` is cached. So no child of a held directory or of its ancestors may be cached, and each `opendir` would have
  to revoke them all, which Linux 6.1 cannot do without detaching mounts. With working directories inside the tree, little would stay cached. It is the only design found that removes the lookups.
- **Leases of 4 s or more.** A new leader waits them out, so `rmdir` and directory renames would stall for that long after a failover. Long leases for only
  the shared directories, about 85 of a mount's 140, need a stored flag and a clock limit for each duration.
- **Renewals without the follower's attestation.** The lease would have to count from the previous request, which saves only about a quarter of the packets.
- **A second thread that answers leased lookups** from a plan made at the path's first lookup. It would take an estimated third of the loop's work.
- **Sending a `stat`'s last lookup at its first,** to hide the others behind the round trip. The kernel would apply attributes that are older than its request. It was [built later](early-operand-lookup.md).
