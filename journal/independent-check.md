# Independent check

Done by a model that had written none of the code: list the promises, record what clients send and get back while real
servers fail under load, and check the record against each promise. The simulation had already passed tens of thousands of
seeds, so the check concentrates on what the simulator replaces: RocksDB, sockets, file systems and the kernel.

## The promises and their checks

| Promise | Check |
|---|---|
| P1 An acknowledged change survives any crash | Linearizability of the history, which ends with a read of every name and file; `hlfs bench` verifies its files |
| P2 Link counts are exact, and data outlives all but the last name | Every `st_nlink` is in the history; fsck |
| P3 Rename is atomic, in listings and for directories too | Every `stat` and listing is in the history. A directory that the kernel caches is renamed once a second: its old path must fail at once, and its new one resolve |
| P4 No wrong answer | Every error must be explained by one state. Others fail the test, except `ENOSPC` on a full disk and unknown outcomes on a killed mount |
| P5 The rebalance converges | `rebalance wait`, then `fsck --verify-content --compare-replicas` |
| Content is visible to every open after `close` | One mount overwrites a file in place; all must read at least the closed version, below and above the page cache threshold |
| Locks exclude | A counter under `flock` on both mounts never repeats an acknowledged value |
| Damaged disks heal, a full one reads and deletes, status names the cause, `recover` works, shrink and restart cause no error | One test each |

## Method

`tests/integration/fault_support.py` runs two library recorders, `mount_recorder.py` on two mounts, and the pipeline mix.
docs/guarantees.md lists the faults.

- **5% in flight.** A low `rebalance limit` holds moves in their copying state while the paused load lets the movers reach
  their full concurrency. The test waits until the servers' metrics show 5% of all files, lifts the limit, resumes the load
  and injects the fault. The clients thus also miss the layout change.
- **Power loss.** `kill -9` keeps the page cache. The data directories are on an ext4 loop device instead, and
  `EXT4_IOC_SHUTDOWN` without a log flush drops what was not synced. The device itself loses nothing.
- **Partitions.** Routing rules in a private network namespace select packets by the sender's user id and by port. Dropping
  one direction of IP stops TCP both ways, so "one-way" selects connections by who opened them.
- **`stat` is two operations** in the history, a lookup and a read of attributes, as it is in the kernel.

All 23 tests passed with one round, and seven also with two, on a shared 32-core machine at load averages of 60 to 150.
Four, the shrink among them, also passed when confined to two cores. The
campaign passed 1,500 seeds after the changes to Raft. The protocol code was also read for wrong answers and for checks
that a request can fail, and about 35 bad command lines were tried; each got a clear message or a sensible result.

## Findings

No history showed lost data or a non-linearizable answer of hlfs.

| Finding | How found | Result |
|---|---|---|
| 32,000 names `.NAME.XXXXXX` share one hash. Their handoff needed a log entry of 8.5 MB, and a check ended one leader after the other | Reading, then a test | Fixed: the handoff is refused and status names the cause. A limit at create now keeps P5; see [large-operations.md](large-operations.md) |
| A mount that was killed while it invalidated a page never exited, and its users hung. The thread waits for the page's read, and keeps open the device whose close would fail that read | A cleanup after an interrupted test | Fixed for root by a watchdog process that aborts the connection. A cloned device for the notifier would not cover reads that are still queued |
| A leader that could not store blobs kept its shard, so large writes waited | Deleting the directory of a running server | Fixed: it transfers the leadership |
| SIGTERM cost an election timeout | Known | Fixed. The follower must also decline the leadership, or the successor returns it to the preferred server as that exits |
| An idle mount never fetched the map, and hung once all servers that it knew were gone | A test that replaces all servers | Fixed: one fetch a minute |
| Writes of 1 MiB failed with `ENOSPC` while status showed only `DISK_NEARLY_FULL` | The full disk test | Fixed |
| A listing of more than one page per shard fails with `ESTALE` when a leader changes, in a rolling restart too | Reading; reproduced with 12,000 entries | Fixed unless that shard's entries have changed meanwhile: a range has a version, and the new leader continues if it is the same |
| Moving a directory into a former descendant, held open while another mount moved it out, fails with `EINVAL` | Reading; reproduced | Fixed later; see [fuse-semantics.md](fuse-semantics.md#former-ancestors) |
| One full disk fails the large writes of the shard that it leads | The full disk test | Fixed: it transfers the leadership |

## Wrong guesses in the tests

- The first mount history was not linearizable: `link` gave `ENOENT` while a rename on the same mount replaced its source.
  The kernel refuses a source whose cached link count is 0, on any file system. The recorder now links only from a thread
  that has its directories to itself on its mount; races between mounts are still checked.
- The partition test first required progress while two leaders could not reach each other. Both keep their majorities, so
  transactions between them wait, which P4 permits. Progress is still required in the other three partitions.
- A server exits when it reads a corrupt RocksDB block, as documented, so that test needs a supervisor as systemd is one.
- A time within a second of the 64-bit limit is clamped. It lies outside the documented years, which the test now uses.

Nobody else has reviewed these four changes to the tests. One run of `test_faults_limits.py` that got SIGINT during the
five-minute hang of the idle mount was reported as passed, which was not explained.

## Not covered

Clock steps, torn sectors, faults of several machines' kernels, two damaged disks, mounts by other users than root, and
hand-made protocol messages. The mount recorder makes no symbolic links, appends or extended attributes; the library's does.
