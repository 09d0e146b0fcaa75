# Round trips of a mutation through a mount

## Problem

The median mutation is to take 4 round trips. The kernel looks up each name before it sends the change, one after the other.

## Counts

`round_trip_test.cc` pins the column of the early lookup on a simulated network with a fixed delay and warm leases. The predicted operands were
[deleted](bugs/mount-skips-permission-checks.md). Replication counts as one round trip.

| | Wide directories | [One shard](small-directories.md) | And the early lookup | Predicted operands instead |
|---|---|---|---|---|
| mkdir, create without `O_EXCL` | 3; up to 5 with a grant | 3 | 3 | 3 |
| create with `O_EXCL`, symlink | 3; up to 5 with a grant | 3 | 3 | 2 |
| unlink | 3; 4 through a cached pointer | The same | The same | 2; 3 |
| rename within a task | 5 | 4 | 3 | 2 |
| link within a task | 5 | 4 | 3 | 3 |
| link of a shared reference | 5 | 5 | 4 | 4 |

The real kernel added nothing to the early lookup's counts. With 20 ms added to every request of the mounts, the workflow benchmark's medians were 47-52 ms for
each of these calls and for `rmdir`: two serial requests. A directory rename took 75 ms, and a listing 61 (one run, 9 servers, 2 mounts).

## The early lookup

At the lookup of a source, the mount predicts the target's directory from the call's paths and its own nodes, and sends that lookup
too. The source's request also confirms the leases on the target's path, which a link resolves only afterwards. A wrong prediction
wastes one request. Only the answer "missing" is used, because the kernel compares an existing target with the source.

Nothing identifies a system call, and the kernel can end one between the two lookups. The first version compared the registers and
the paths, and assumed that a later call would look up its source first. But that source can be the predicted name: after `EXDEV`,
the same `linkat` with reopened descriptors got `ENOENT` for a file that another mount had created, in 4 of 4 cases
(`test_mount_failed_calls.py`). A time limit would only make this rarer, and removing the early lookup costs a round trip. The rules now are:

| Rule | What it excludes |
|---|---|
| The target's directory is reached from the source's through the paths' common prefix, and both paths have one start | A source that reaches the target's directory without any lookup, as through a reopened descriptor |
| No `GETATTR` lies between the two lookups of a rename | Any later call, which begins with one |
| Only leases that the source's request has confirmed answer the requests between the lookups of a link, in descending order | A resolution that has restarted and leads elsewhere, after a rename or through a changed symbolic link |
| The paths prove that the lookup is a link's target, and the link does not follow its source | A later link that reaches its source without a lookup |

`EarlyTargetLookup` is the third version. Medians of 150 serial calls at depth 8 in milliseconds, in six alternating runs on three busy processors with three servers on tmpfs:

| | Before | After |
|---|---|---|
| `link` | 3.39, 2.50, 3.06, 2.64, 2.46, 2.31 | 2.65, 2.52, 2.67, 1.91, 2.62, 1.78 |
| `rename` between directories | 3.95, 3.01, 3.66, 3.27, 2.95, 2.81 | 3.20, 2.99, 3.21, 2.34, 3.12, 2.21 |

That is about one request of 0.4 ms. An existing target that the mount has no entry for costs one more request, and no more round trips than before.

## Predicted operands

The server checks both names again when it executes a change, so their lookups only serve the kernel. `OperandPredictor` answers them from
the node table: a name without an entry is missing, and one with an entry still has that file. The change then carries the check of the leases.
This had been rejected twice. The reasons, and what removes each:

| Obstacle | Solution |
|---|---|
| FUSE does not say which lookup is the last, and with `/data` linked to `/mnt/x`, the first lookup of `/data/x` looks like it | The mount resolves the path's prefix itself with `RESOLVE_CACHED`, which fails instead of sending a request. The thread's lookups must then equal the rest of the path |
| On a read-only bind mount the kernel would return `EROFS` instead of `EEXIST` | `O_TMPFILE` on that prefix returns `EROFS` or `EOPNOTSUPP` without a request. `mountinfo` was rejected: it is slow, and an open one pins a container's mounts |
| `EACCES` instead of `EEXIST` or `ENOENT` | No prediction unless the parent's lease permits the change, and none in a sticky directory or under `default_permissions` |
| The kernel would store an outdated size and link count | `notify_inval_inode` makes it discard the reply's attributes. If the unlink's reply shows that the kernel's count would wrongly reach 0, or miss it, the count is refreshed first |
| A link's permission depends on the source's mode | That lookup stays, and also confirms the leases of the target's path |
| Landlock checks the removal of a rename's target only if it exists | No prediction between directories for a caller with `no_new_privs` |

**A wrong prediction must not use `ESTALE`.** The first version sent a rename with `RENAME_NOREPLACE` and the source's id, and let the kernel repeat
it otherwise. Under the fault test's contention a caller then saw `ESTALE`, probably because the drop of an orphan's entry needed the same single
repetition. The change now applies to whichever file has the name, as after a race. Only a source whose type has changed is refused.

One difference remains, as on NFS: if a security module denies an exclusive creation of a name that only another mount knows, the error is
`EACCES` and not `EEXIST`. `mkdir` is not predicted for that reason, since programs take its `EEXIST` for success.

**The check needs a witness.** A shard could check only leases that were requested after one of its replies, so the first changes in a directory
each waited for a ping: 3 round trips again, for the first 4 calls of the test. Now one witness measures from before the leases' request until its latest reply, and
the change's shard from a reading before that request. The two intervals overlap, so the sum still bounds the real time. A change on a shard that has not
answered for a second, such as the unlink of a shared reference, still waits for the ping, which replaces the lookup.

## A trace on separate machines

A temporary build of `3c0bcf4` recorded every request of the workflow benchmark: 9 machines with 2 cores, 1,500 calls per second, 72 s. An echo had a p50 of 2.2 ms and a p99 of 7.0.

| p50 / p99, ms | In the leader | Request, seen by the mount | System call |
|---|---|---|---|
| Lookup of a missing name | 0.0 / 0.5 | 2.4 / 9.7 | 3.8 / 14 |
| create | 2.7 / 6.9 | 4.9 / 13 | 9.7 / 25 |
| rename | 2.9 / 9.7 | 4.9 / 15 | 10.6 / 26 |
| unlink | 3.2 / 12 | 5.3 / 15 | 10.4 / 26 |
| link | 4.9 / 13 | 6.9 / 16 | 13.1 / 31 |

The first two columns of the lookup cover all lookups. **The servers add about 0.5 ms to the two or three round trips of a request**, which is one log write. The rest was the kernel's lookup, and 2-4 ms in
the mount, with 7.3 FUSE lookups per call. Two requests per call were for attributes, mostly lease renewals. `perf` showed no hot function, only wakeups and the virtual devices.

| Tried, alternating every 6 s on one cluster | Result |
|---|---|
| Time slices of 0.1 ms for the main threads, and `SCHED_BATCH` or `SCHED_IDLE` for the others | A mutation p99 of 36 and 31 ms, against 30. With a nice value of -15, 29. A mount's loop is not its main thread, so these favored only the servers |
| The same for both event loops, at `031d046` | 69 ms with the slices, 54 with `SCHED_BATCH` too, and 58 with the nice value, against 55 |
| Deferred entries wait 200 ms instead of 40, with eight shards per server | 19% fewer log writes, and 21% of a core instead of 23. The same latency |

Not changed: with many shards, almost every commit marker is released by a query, because no later prepare joins the same two shards. That is 10 queries per second and
server at 36 servers, each with two rounds of heartbeats. A link takes 6.9 / 25 ms in the leader there, and its prepare 3.4 / 14. The links of one file
are decided in order, so the most linked reference waits for its slowest participant; that share was not isolated.
