# Directory renames without a global lock

## Problem

Two renames that each put a directory below the other must not both commit. `5249ced` locked one row on shard 0, read the target's
ancestors one at a time up to the root, prepared the entries and committed serially. The lock was held for over ten round trips, so
the cluster made 11-27 such renames per second where the [workflow benchmark](workflow-benchmark.md) needs 120.

## Design

The rename prepares a shared lock on the parent of each directory from both parents up to their lowest common ancestor, in the same
round as its two entries, and commits in parallel like a file's. While those locks are held, the common ancestor stays above the
renamed directory. So a cycle arises only if that directory is on the target's chain, and `EINVAL` rests on locked rows alone.

- **The lock is the directory's name set, shared.** Renames, `rmdir` and moves already take it exclusively, so an intent cannot be left
  behind by a move. Handoffs, creations and reads do not take it. Wait-die lets an ancestor's rename become the oldest owner.
- **The chains are hints.** Every reply about a directory tells the router its parent. A lock with a wrong or missing hint is still taken,
  and returns the real parent; the commit is then serial, and another round follows. A client with no hints pays two round trips per level.
- **A stored intent on the old lock** now locks nothing and resolves without an effect. Those renames committed serially, so the new
  parent was either logged with the decision or never will be.

| Rejected without being built | Why |
|---|---|
| Keep the global lock, and read the ancestors in parallel | It is still held for three round trips or more: at most 170 renames per second at 2 ms |
| Lock only the target's chain, up to the root | Every rename logs an intent at the top directories' homes |
| Abort on a wrong hint, read the chain and retry | An ancestor that is renamed often starves the rename, because reads have no priority |
| Prepare while the other clients' leases are recalled | A dead client then keeps both entries locked for 2 s, and with them listings and `stat` of both parents |
| Answer the lookup of the target with `ENOENT`, without a request | A symbolic link on another file system hides which lookup is the target's |

## Each change's gain

Round trips of one system call through a mount by an unprivileged user: the median (and range) of 9 calls in one run. Nine servers were
behind a proxy with a 40 ms round trip, on a machine with a load average of 110, which adds about a tenth. The parents are at
depth 6, and their common ancestor at depth 2. Directories were spread over all shards.

| | Directory rename | `rmdir` | File rename between directories |
|---|---|---|---|
| `5249ced` | 15.6 (10.8-16.8) | 5.6 (4.5-6.9) | 5.6 (5.3-6.8) |
| Before these changes | 18.1 (15.8-21.1) | 5.8 (5.4-7.2) | 5.6 (4.3-5.9) |
| Locks on the chains, parallel commit | 8.3 (7.6-10.7) | 5.7 (5.4-6.0) | 5.5 (4.4-7.1) |
| The request releases the client's own lease; the source's lookup authorizes the change of `..` | 5.9 (5.5-8.5) | 4.4 (4.3-4.7) | 5.6 (4.3-5.7) |

Root never needed the lookup for `..`, and went from 7.1 to 5.8 in the last row, so each of its two changes saves one round trip.
What remains is the kernel's lookups, the request, the prepares and their log write.

A request whose outcome is unknown may arrive after its client has taken a new lease. So the release carries a time of the client's
clock, and ends only a lease that was requested before it.

## The kernel's mutex is the next limit

Linux holds one mutex per mount from before the two lookups of a rename between directories until its reply. A mount's rate is thus the
inverse of that latency, whatever the servers can do. Renames per second on four mounts and six servers, one run each:

| | Load average | 128 processes, within a parent | 16, between parents | 128 | 512 |
|---|---|---|---|---|---|
| `5249ced` | 200-245 | 770 | 49 | 36 | 44 |
| Locks on the chains | 120 | 484 | 144 | 62 | 41 |
| All changes | 60-150 | 3,992 | 548 | 694 | 382 |
| Also one shard per small directory | 95-150 | 1,014 | 307 | 280 | 211 |
| The same | 140-205 | 279 | 83 | 69 | 44 |
| The same | 210 | 684 | 286 | 280 | 46 |

The machine's other load dominates the differences between the rows. With the new locks, the rate falls once calls wait over a second.
The probable cause: a path's leases expire during the wait, and the mount then verified them one at a time, under the mutex.
It now verifies them in parallel. That change was not measured alone, and the fall at 512 processes remains.

## A wrong guess about the tests

The first crossed-rename tests all passed with `skip-ancestor-locks.patch`, which checks each ancestor and releases its lock at once.
A parallel commit locks the renamed directory before its prepares, so one of two crossed renames always meets the other's lock.
A serial commit takes that lock only at its decision, and the tests now cross one of those.
