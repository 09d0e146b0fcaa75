# Journal

One file for each design decision: the problem, the options with their numbers, and the failures. An entry describes the code and
the machines of its time. [docs/](../docs/internals/architecture.md) describes the present. An empty last column means that the decision stands.

Each bug has a file in `bugs/` with its status, cause, fix and test. [correctness-costs](correctness-costs.md) has their total cost.

## Namespace and transactions

| Entry | Decision | Superseded |
|---|---|---|
| [prior-art](prior-art.md) | Keep GlusterFS's hash layouts, and take the consistency from other systems | |
| [leader-evaluation](leader-evaluation.md) | The leader evaluates an operation, and followers copy rows | |
| [transactions](transactions.md) | The shard that decides a transaction also coordinates it | The serial commit of name changes, by [parallel-commit](parallel-commit.md) |
| [parallel-commit](parallel-commit.md) | Link, unlink and rename reply before their decision is logged | Its use of the leader's lease, by [stopped-clocks](stopped-clocks.md) |
| [shared-references](shared-references.md) | Name changes of one file overtake each other, unless an answer shows its link count | |
| [directory-renames](directory-renames.md) | A directory rename locks its own ancestors instead of one global row | |
| [exactly-once](exactly-once.md) | Client records expire without trusting a clock | |
| [stopped-clocks](stopped-clocks.md) | Term fences and confirmations replace the leader's lease | |
| [grants](grants.md) | Shards acquire buckets on demand, and small directories are narrow | Four shards per narrow directory, by [small-directories](small-directories.md) |
| [small-directories](small-directories.md) | A small directory stays on one shard at any cluster size | |
| [name-hint](name-hint.md) | The temporary name, not the request, hints at the final name | |
| [directory-times](directory-times.md) | A `stat` collects a directory's times from its holders | |
| [cluster-time](cluster-time.md) | The cluster's time slews instead of announcing steps | |
| [killed-writers](killed-writers.md) | A killed process ends after its writes | |
| [timestamped-listings](timestamped-listings.md) | Rejected: listings at a timestamp | |
| [large-operations](large-operations.md) | Buckets are limited, and long truncations finish in the background | |

## Replication and membership

| Entry | Decision | Superseded |
|---|---|---|
| [raft-recovery](raft-recovery.md) | A restarted replica asks every voter, because its disk may be old | The wait for a member that is down, by [member-exclusion](member-exclusion.md) |
| [member-exclusion](member-exclusion.md) | A member that is down loses its vote | |
| [five-voters](five-voters.md) | Five voters, three of which hold blobs | |
| [passive-voters](passive-voters.md) | A group with five voters keeps five; an exclusion only ends the wait of a restart | |
| [cheaper-followers](cheaper-followers.md) | What five voters cost, and why appends to metadata members are not delayed | |
| [unconfirmed-cleanup-replies](unconfirmed-cleanup-replies.md) | Marker queries and orphan lists need no round of heartbeats | |
| [history-id](history-id.md) | One history id and an explicit restore | |
| [restore-postcondition](restore-postcondition.md) | What a restore or a recovery may discard | |
| [rebuild-of-derived-rows](rebuild-of-derived-rows.md) | Derived rows are rebuilt after an accepted data loss | |
| [failover](failover.md) | A new leader waits only for the leases that outlast the election | |
| [slow-servers](slow-servers.md) | A slow server transfers its leaderships | |
| [blob-replication](blob-replication.md) | Blobs reach the replicas outside the log, and snapshots take two passes | |
| [write-latency](write-latency.md) | A write returns once a majority has its blob, and is sent before `close` | |
| [lost-blobs-and-scrub](lost-blobs-and-scrub.md) | No entry commits without its blob, and a scrub resumes | |
| [counted-copies](counted-copies.md) | A server deletes a copy only after three others have verified theirs | |
| [cluster-map](cluster-map.md) | The map's leader polls the servers, and distributes maps through a tree | Whole maps, by [many-groups](many-groups.md) |
| [many-groups](many-groups.md) | Appends replace heartbeats, orphans pass through blocks of shards, and maps travel as changes | |
| [protocol-threads](protocol-threads.md) | A busy event loop runs its shards in parallel phases | |
| [replica-placement](replica-placement.md) | Replicas follow failure domains, weights and free space | |
| [shards-per-server](shards-per-server.md) | A server has eight shards, and a directory uses one of them | |

## Rebalancing and overload

| Entry | Decision | Superseded |
|---|---|---|
| [rebalance-pacing](rebalance-pacing.md) | The queue delay of links and disks paces blobs, and the clients' latency paces batches of metadata | The blob throttles and fixed rates of parts 2 and 4, by part 1; the shards' throttles, by [background-scheduler](background-scheduler.md). The CPU affinity of part 3 was deleted |
| [background-scheduler](background-scheduler.md) | One scheduler paces the handoffs, moves and repairs of all shards of a server | |
| [bulk-removal](bulk-removal.md) | Bulk removals as background work | |
| [bounded-steps](bounded-steps.md) | The limits of scans, log entries and open listings | |
| [precopy](precopy.md) | New servers receive the blobs of a growth before they own a name | |
| [precopy-rate](precopy-rate.md) | The shards of a server share one transit limit | |
| [growth-tail](growth-tail.md) | The tail of a growth: noisy round trips, lagging servers and later scans | |
| [flow-control](flow-control.md) | The receiver admits requests and transfers | An upload's wait for every replica, by [write-latency](write-latency.md) |

## Storage

| Entry | Decision | Superseded |
|---|---|---|
| [write-ahead-log](write-ahead-log.md) | Direct writes to recycled segments | |
| [log-latency](log-latency.md) | The protocol thread submits log writes through Linux AIO | Its rule for polling, by [light-load-cpu](light-load-cpu.md) |
| [key-value-store](key-value-store.md) | RocksDB behind a write-back buffer | |
| [small-flushes](small-flushes.md) | Small table files are merged before they start a compaction | |
| [several-disks](several-disks.md) | A hash places each blob on a disk; the sweep rebuilds a failed one | |
| [blob-store](blob-store.md) | One file per blob | Its limit on blob writes, by [data-path](data-path.md#pacing) |
| [retention-until-flush](retention-until-flush.md) | Deleted blobs and moved files stay until a flush | |
| [failed-row-reads](failed-row-reads.md) | A damaged block closes only its replica | |
| [data-path](data-path.md) | The disk's latency paces large writes | |
| [resource-exhaustion](resource-exhaustion.md) | Servers reserve inodes and descriptors | |
| [snapshots](snapshots.md) | A snapshot is a cut in three rounds, and its saved rows are ordinary rows | |

## Clients and their caches

| Entry | Decision | Superseded |
|---|---|---|
| [client-caches](client-caches.md) | Entries, directory leases, writes and content are cached | Leases on the client's clock alone, by [stopped-client-clocks](stopped-client-clocks.md) |
| [read-leases](read-leases.md) | Mounts cache attributes and listings under short leases | Entirely, by [stopped-client-clocks](stopped-client-clocks.md) |
| [stable-directories](stable-directories.md) | One request renews all of a client's directory leases | |
| [stopped-client-clocks](stopped-client-clocks.md) | A server's clock confirms each use of a lease | |
| [write-order](write-order.md) | Consecutive writes extend a file in order | |
| [write-delegations](write-delegations.md) | A file's home recalls the buffered writes of other mounts | |
| [write-fence](write-fence.md) | The home fences late writes, and a mount keeps the others | |
| [file-locks](file-locks.md) | Locks end with `close`, and waiters are served in order | |
| [client-interfaces](client-interfaces.md) | The commands, Python and tree copies use blocking threads | |
| [one-copy-implementation](one-copy-implementation.md) | The commands and fsspec share one copy implementation | |
| [incremental-import](incremental-import.md) | `hlfs sync` compares and copies trees in parallel | |
| [sync-decisions](sync-decisions.md) | What a sync may keep, replace and delete | |

## The mount

| Entry | Decision | Superseded |
|---|---|---|
| [fuse-semantics](fuse-semantics.md) | The first design of nodes, paths and permissions | In those parts, by the next three |
| [fuse-nodes](fuse-nodes.md) | One kernel inode per file | |
| [fuse-paths](fuse-paths.md) | The mount repairs the path of every directory that a process holds | |
| [fuse-permissions](fuse-permissions.md) | The mount applies the kernel's permission rules itself | By [the kernel's checks](bugs/mount-skips-permission-checks.md) |
| [held-inodes](held-inodes.md) | An unlinked inode lasts while a kernel holds it | Its relays, by [many-groups](many-groups.md#orphans) |
| [page-cache](page-cache.md) | Open files see other mounts' changes, and mappings write only changed bytes | |
| [concurrent-truncations](concurrent-truncations.md) | A truncation recalls stores and pages without a deadlock | |
| [kernel-file-size](kernel-file-size.md) | When the mount updates the kernel's size of a file | |
| [fuse-caching](fuse-caching.md) | Fewer FUSE requests and round trips per call | The kernel's entry timeouts, by [stopped-client-clocks](stopped-client-clocks.md) |
| [mount-read-traffic](mount-read-traffic.md) | Pages outlast the links of a file, and readahead follows the access pattern | |
| [fuse-threads](fuse-threads.md) | One event loop reads requests, and other threads write replies | Its polling, by [light-load-cpu](light-load-cpu.md) |
| [mount-request-cost](mount-request-cost.md) | The profile of a mount without kernel caches, and what made it cheaper | |
| [mount-throughput](mount-throughput.md) | Tuning for peak throughput through mounts | Its entry timeouts and its polling, as above |
| [mutation-round-trips](mutation-round-trips.md) | Fewer serial requests for a mutation through a mount | Its predictions, by [the kernel's checks](bugs/mount-skips-permission-checks.md) |
| [reads-within-a-call](reads-within-a-call.md) | A system call repeats none of its own reads | |
| [early-operand-lookup](early-operand-lookup.md) | Removed: the lookup of a path's last name during the kernel's walk | |
| [rename-mutex](rename-mutex.md) | A rename's lookups precede the kernel's mutex | |
| [call-roofline](call-roofline.md) | Each kind of call in kernel requests, round trips, syncs and CPU time | |

## Network and CPU time

| Entry | Decision | Superseded |
|---|---|---|
| [event-loop](event-loop.md) | epoll instead of Boost.Asio, with batched TLS writes | |
| [socket-thread](socket-thread.md) | A saturated server moves TLS and socket calls to a second thread | |
| [hot-path](hot-path.md) | The roofline and first tuning of metadata operations | Its finding of a flat profile, by [cpu-per-operation](cpu-per-operation.md) |
| [cpu-per-operation](cpu-per-operation.md) | Cheaper rows, and link-time optimization | |
| [light-load-cpu](light-load-cpu.md) | Poll only under a high load, and with spare processors | |
| [authentication](authentication.md) | Pre-shared keys for roles, and a signature of the server | |
| [name-resolution](name-resolution.md) | A silent name server blocks no connection | |

## Tools and tests

| Entry | Decision | Superseded |
|---|---|---|
| [operator-input](operator-input.md) | Decimal numbers, case-insensitive domains, and no unmounted disks | |
| [local-cluster](local-cluster.md) | `hlfs cluster start` is repeatable after any interruption | |
| [monitoring](monitoring.md) | Metrics add no thread or lock | |
| [fsck](fsck.md) | fsck has its own code, one snapshot and bounded memory | |
| [history-checker](history-checker.md) | The algorithm of the linearizability check | |
| [load-generator](load-generator.md) | An open loop through the library that checks every answer | As the main benchmark, by [workflow-benchmark](workflow-benchmark.md) |
| [workflow-benchmark](workflow-benchmark.md) | Measure a workflow engine's system calls on mounts | |
| [test-pool](test-pool.md) | One pool runs the integration tests, each on its own disk | |

## Findings and past figures

[docs/performance.md](../docs/performance.md) supersedes the speed figures in these entries.

| Entry | Content |
|---|---|
| [simulation-bugs](simulation-bugs.md) | The bugs that the simulation campaign found |
| [independent-check](independent-check.md) | The promises, checked against real servers under faults |
| [scale](scale.md) | What broke on separate machines. [rebalance-pacing](rebalance-pacing.md) supersedes its throttles |
| [skew](skew.md) | A million links to one file, and a million entries in one directory |
| [baseline](baseline.md) | The first complete version, beside GlusterFS |
| [figures-small-files](figures-small-files.md) | 0.1.0: throughput, growth, failover and source trees on one machine |
| [figures-large-files](figures-large-files.md) | 0.1.0: files of megabytes, their migration, and skewed loads |
| [figures-scale](figures-scale.md) | 0.1.0: up to 1,000 servers, faults on separate machines, and 7.5 million files per shard |
| [one-machine-figures](one-machine-figures.md) | Every run beside 0.1.0 and GlusterFS on one machine, and the losses of the mounts and the library with small files |
| [main-job-figures](main-job-figures.md) | Every run of the workflow benchmark on up to 250 machines, with each target and its limit |
| [five-voter-figures](five-voter-figures.md) | The main job on one machine, before and with five voters |
| [round-figures](round-figures.md) | One machine: the main job and the pipeline mix beside 0.2.0, MooseFS and GlusterFS |
| [figures-0.3.0](figures-0.3.0.md) | 0.3.0 and the builds around it: separate machines, faults, and one machine beside MooseFS and GlusterFS |
| [loss-fix-figures](loss-fix-figures.md) | The main job before and after the fixes of copies, late writes and recalls |
| [speed-figures](speed-figures.md) | The main job on one machine, before and after the changes for speed |
| [service-figures](service-figures.md) | The main job on one machine, before and after the fixes of service |
| [final-figures](final-figures.md) | The main job and a bulk removal on one machine, before and after the last fixes |
| [where-time-goes](where-time-goes.md) | The main job on 160 machines beside its limits, before and after the changes for speed |
| [client-count-scaling](client-count-scaling.md) | What grows with the number of clients, in the simulator |
| [final-promise-check](final-promise-check.md) | The promises, checked again with five voters, delegations and snapshots |
| [faults-at-full-size](faults-at-full-size.md) | Power losses of two and of all servers while 120 grow to 160 |
| [scale-runs](scale-runs.md) | The main job on separate machines with five voters |
| [newcomer-check](newcomer-check.md) | Installing, growing and repairing a cluster from the manual alone |
| [compatibility-check](compatibility-check.md) | The data and the examples of earlier releases |
| [file-command-leads](file-command-leads.md) | What came of each lead about the file commands |
| [remaining-leads](remaining-leads.md) | What came of the other leads about losses and wrong answers |
| [kernel-proofs](kernel-proofs.md) | The mount's open wrong answers, checked against the kernel's source by a second model |
