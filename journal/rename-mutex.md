# What a rename does under the kernel's mutex

## Problem

With 60,000 calls per second offered on 160 machines, the median rename between directories took 4.7 s, and one within a directory 0.05 s.

`do_renameat2` resolves both parents, and then `lock_rename` takes `s_vfs_rename_mutex` if they differ. It is held through `lookup_one_qstr_excl` of both names, the permission checks of
`vfs_rename` and the `RENAME` request. So a mount's renames between directories are one queue, and 3% of the main job's calls enter it.

| Serial round trips under the mutex | Before | After |
|---|---|---|
| A file, both names on one shard | 3: the lookups, the request, its log write | 2 |
| A directory, or names on several shards | 4: also the prepares | 3 |
| Either, after a wait of over 0.8 s | Up to 2 more: the leases of the paths could no longer be confirmed, so each step was verified, and the lookups were then serial | No more |
| The same after over 1.3 s | Up to 2 more again, 3 for a directory: the leases for the permission checks had expired | No more, for 10 s |

The first two rows, and the last column, are pinned by `RenameMutexTest`. The rest is counted from the code. The lower rows explain the size of the effect: a queue that was long enough
doubled the time for which each call held the mutex, so it never drained.

## Design

Each resolution of a parent ends with a `GETATTR` for its search permission. `RenameParents` predicts the one for the target's parent from the call's paths. `RenameOperands` then
looks up both names, which also confirms the leases, and the reply to the `GETATTR` waits for that. The two `LOOKUP` requests are answered from memory. The call has as many round trips and requests as before.

The [early lookup of a path's last name](early-operand-lookup.md) was removed because a later call could take its result. That cannot happen here: every resolution begins with a `GETATTR`,
and any `GETATTR` discards the results. So they were read during the call that uses them. The servers check both names again, as after any race with another mount.

| A result is not used if | Because the kernel would |
|---|---|
| The target exists | Compare it with a source that was not read before it |
| This mount has got an entry for the target during the wait | Drop that entry, or report `EEXIST` for names that never existed together |
| The source's entry has another file, or none while the file has a node | Move or duplicate an entry that this mount has renamed |
| This mount has reported newer attributes of the source | Store the older ones |
| A parent or the renamed directory has lost its lease, or has another mode or owner | Combine the earlier source with the later permission |
| The target existed, and the source is a directory | Refuse the earlier source after it has missed the later target |
| A parent is sticky | Let the call fail for the owner of an operand that never existed together with the other |
| The call is the repetition after `ESTALE` | Not repeat it again, so its lookups must be recent |

| Rejected without being built | Why |
|---|---|
| Rename during that `GETATTR`, so that the mutex covers no round trip | The kernel can still refuse the call: `EXDEV`, `EROFS`, a mount point, a security module |
| Answer `RENAME` with `ESTALE`, rename outside the mutex, and let the repetition succeed | The repetition can fail although the rename has happened, and other races need that one repetition |
| Answer the permission checks from the attributes that the lookups confirmed | A `chmod` during a long wait would be missed. The waiting call keeps the three leases renewed instead |

## Gain

The workflow benchmark on two mounts with 25 workers and 400 calls per second each, and six servers on tmpfs, all on four processors. A TUN device adds a round trip of 12 ms with jitter,
so a create takes as long as in the overloaded cluster. The times are those of the system calls alone, p50 / p99 in ms.

| | Completed per second | Create | File between directories | Directory |
|---|---|---|---|---|
| Before | 667, 795, 793 | 66 / 193, 67 / 176, 60 / 170 | 705 / 2,228, 365 / 852, 158 / 655 | 795 / 2,195, 434 / 991, 197 / 590 |
| After | 792, 781, 787 | 57 / 133, 65 / 162, 64 / 168 | 73 / 295, 96 / 303, 95 / 397 | 125 / 299, 158 / 422, 160 / 471 |

The builds alternated, in runs of 15 to 20 s at a load average of 120 to 190. The p99 of a file's rename was 3.9 to 11.6 times a create's, and is now 1.9 to 2.4 times; a directory's is 2.2 to 2.8 times.
On 160 machines, in one run each and together with other changes, a rename between directories went from 61 / 770 ms to 44 / 266, which equals one within a directory.

## What remains

- The request itself. A rename must be durable when it returns, so two round trips are the least, and a mount's rate is at most the inverse of their duration.
- A directory that another client has used within a lease needs a recall and a confirmation under the mutex: 5 to 7 round trips in the simulator, and up to 1.75 s if that client is dead.
- A directory's rename prepares a lock at the home of each ancestor below the common one, so a slow server among those delays the queue until it [gives up its shards](slow-servers.md#starved-servers).
- A server that fails between a rename's lookups and its request stalls the mount's renames between directories until its shard serves again.
