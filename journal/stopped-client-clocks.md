# A client whose clocks stop

## Problem

A paused virtual machine resumes with the clock readings that it had before the pause, so every lease looks valid. A resumed
mount unlinked `run/file` in the directory that had been renamed to `archive`. Directory leases, read leases, prefetched
listings and the kernel's entry timeouts all had this fault. [stopped-clocks.md](stopped-clocks.md) covers the servers.

No local test can notice such a pause. Every answer therefore needs a message from another machine, sent after the call began.

## What was deleted

- **Read leases and the listing prefetcher.** Confirming a cached file takes a round trip, like asking its home. They would still
  save two of a listing's three rounds, for a hook in every writer and a delay of all writes after each election.
- **The kernel's entry timeouts.** With a cached entry, the kernel answers `open(O_PATH)`, `EISDIR` and `EINVAL` without a request.
  `ESTALE` until they have elapsed would repair only the calls that send one.

Directory leases remain, because without them each path component costs a round trip.

## The rule

Assumption: at any instant the clocks of at most one machine are stopped. The real time between two instants is then at most the
sum of what two machines measured.

A client requests a lease of duration D at its time t, and uses it at its time u. Every reply carries the leader's clock. Let a be a
reading that arrived before t, and b the same clock when a request that was sent after u arrives. Then [a, b] contains [t, u],
and the lease was valid at its use if

    (u - t) + (b - a) < D

The request carries the limit for b, and the leader refuses it at that limit, before it executes anything. So a change can carry
its own check. For several leases, the earliest t, the earliest expiry and the latest u count. D is already reduced for clock
rates. The limit names a term, which identifies one process. A recall is acknowledged only after the cache has stopped returning the
lease, so recalls need no clock. A refusal costs a resolution without leases, and never fails a call.

- **The sum is necessary.** Comparing only b - a, or the offset between the clocks, misses a pause of the client that is followed by
  an equal pause of the witness. The price is that a 2 s lease is usable for about 0.8 s, and is renewed after 0.6 s instead of 1 s.
  Longer leases would restore that, and lengthen the wait for a dead client.
- **A witness is on another machine**, by boot id. Servers of the client's own machine count only if it has seen no other
  machine and a majority of some shard's members are local, as in a cluster on one machine, which stops as a whole.
- **A witness proves its term.** Two virtual machines of one host do stop together. Their server is then
  [deposed, and confirms nothing](bugs/deposed-witness-confirms-lease.md), unless the pause was shorter than an election.
- **A shard without a recent reading cannot check.** A `Ping` then goes to the witness that answered last: beside a read, and
  before a change. Older readings are useless under a rate bound of 5%. The first lease after an idle period has no reading
  before it, and is never used.

Rejected without being built: validating every component at its home in parallel (ten requests per call, all clients at the
shards of the top directories), and a cluster-wide monotonic time (it needs a bound on synchronization during partitions).

## The mount

The kernel sends one `LOOKUP` per component, and does not say which is the last. After the last lookup of a directory, `mkdir`
returns `EEXIST`, `unlink` and `open(O_CREAT)` return `EISDIR`, and `open(O_PATH)` succeeds, all without another request.

| Option | Round trips for the check | Right |
|---|---|---|
| Answer from leases, and check in the next request | 0 | No: the calls above |
| Check at the first lookup of each path | 1 per path | No: `open(O_PATH)`, a pause and `mkdirat` look like one path |
| Check every lookup | 1 per component | Yes |
| **Use a lease only if the call must send another request** | 0 | Yes |

The system call's number settles that for `stat`, `access`, `chdir` and a read-only `open`. For other calls a helper thread reads
the paths from the caller's memory, and a name qualifies if an ordinary component follows each of its occurrences, also in
the targets of symbolic links. Reading memory is the price of the last row. If the call cannot be read, the third row applies.

The unconfirmed steps belong to the thread, because another thread's failed check says nothing about them. After a failed check
the mount asks the servers about each step, and answers `ESTALE` only if one was wrong. It first drops all leases, since the
kernel repeats a resolution once. The leases between the caller's start directory and the request's directory count as steps,
which covers `..`.

`GETATTR` and `OPEN` reuse the attributes of the `LOOKUP` if the thread's registers show the same `stat` or `open` at both. That keeps
these calls at one round trip without read leases.

## Cost

Simulator, 40 servers, a 2 ms round trip, depth 10, a directory on all shards, mean of 30 calls in ms:

| Time between calls | Mount `stat` | Library `stat` | Library create | Checks with their own request |
|---|---|---|---|---|
| 1 ms | 2.07 | 2.00 | 4.20 | 0 of 94 |
| 140 ms | 2.00 | 2.00 | 5.41 | 55 of 94 |

A mount's change follows a lookup, so only a rarely used library client pays a round trip. Ten directories took 17 renewals per second.

Real mount, 6 servers on tmpfs, loopback, depth 10, one caller, medians in ms of three alternating runs, at a load average of 54-81
on 32 cores. "After" also has the servers' term confirmation and the mount's new node table; the parts were not timed separately.

| | Before | After |
|---|---|---|
| `stat` of a missing name | 0.41, 0.82, 0.58 | 1.23, 1.50, 1.46 |
| `stat` of a file just created | 0.19, 0.38, 0.27 | 1.46, 1.77, 1.63 |
| create | 1.4, 3.0, 2.9 | 3.7, 5.3, 5.2 |
| rename | 2.0, 5.3, 4.5 | 6.5, 8.9, 8.9 |
| `ls -lR` of 20 new directories with 5 files each | 48, 75, 63 | 277, 684, 385 |

A trace of one `stat` shows eleven FUSE requests, two reads of `/proc` and one request to a leader, so the loss is in
wake-ups of the caller and not in round trips. `ls -lR` also pays for [exact directory times](directory-times.md).

There is no switch that trusts the clocks. Skipping the check would save a mount no round trip. The gain lies in the deleted caches,
and a switch would have to keep all of them.

## Tests

The first version of the real-process test passed on the faulty mount in 4 of 6 cases: the recalls waited in the paused mount's sockets, and
it read them before the kernel's requests. Restarting the servers during the pause removes the recalls. The faulty mount then failed in every form, and
the new one in one: `mkdir` returned `ESTALE`, because `filename_create` does not repeat after an error of the last lookup. For
`mkdir`, `mknod`, `symlink` and `link`, that lookup now reports a missing name, and the creation itself is refused. If the
paths do not identify that lookup (`ln a/file symlink/b/file`), and for a `bind` through an outdated `..`, the call fails with `ESTALE` and changes nothing.
