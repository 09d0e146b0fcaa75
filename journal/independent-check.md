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

`tests/harness/fault_support.py` runs two library recorders, `mount_recorder.py` on two mounts, and the pipeline mix.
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

## Second check

Repeated by another model that had written none of the code, after `920707e` was followed by read leases, entry timeouts for
traversals, parallel commit, a shorter lease wait after a failover, log writes through AIO, blobs under their final name,
batched handoffs and moves, narrow layouts, atomic truncation, and new code for the mount's lookup, link and rename.

The promises above still hold as written. These are new, or rest on a new mechanism:

| Promise | Check | Counter that shows that it was reached |
|---|---|---|
| `stat` and listings are current, although a mount caches them | `traversal_recorder.py`, in every fault test: traversals on one mount against writes, truncations, `chmod`, links, unlinks and renames on the other | `read_lease.recalled` |
| A change waits out the leases of an unreachable mount, which then does not use them | Mounts are paused for 0.03 to 1.5 s | `read_lease.waited_out` |
| A new leader waits out its predecessor's leases | SIGTERM and SIGKILL of each server | `read_lease.inherited_lease_waited_out` |
| A change that was acknowledged before its decision was logged survives | The history, through every fault | `transaction.committed_in_parallel` |
| P1 to P5 hold above 32 servers | 33 servers grow to 36 while directories fill and servers are killed and paused | `widening.committed` |
| A full hash bucket refuses further names and can still move | 16,384 names of the maximum length | |
| An acknowledged log write is on the medium | A loop device's flush count rises with each `mkdir` | |

### Findings

No history showed lost data or a wrong answer. The two wrong answers of that period
(`d7cace2` and `b5c467b`) were found by reading the code: the fault tests passed on a build that had both.

| Finding | Result |
|---|---|
| No test failed without `RWF_DSYNC`. The mutation `skip-log-fsync` now patches only the path that the simulator runs, tmpfs refuses the AIO write, and the power loss test keeps direct writes | `test_each_acknowledged_change_flushes_the_device_cache`. Without the flag it fails, and the power loss test passes |
| The mount recorder makes no traversals, and a file that changes within a second of a recall gets no lease | The traversal recorder changes each file or directory about once in two seconds |
| `test_handoff_of_many_names_with_one_hash_stops_no_server` failed: it created 20,000 names, above the new limit | Replaced. It hands off a full bucket; only the simulator can still build an oversized one |
| `OversizedBucketBlocksItsHandoffUntilNamesAreDeleted` had lost its count of the files | Restored, and added to the new scenario beside it |

A server that recalls no read lease fails the fault tests within a second. One that sends the recall but does not wait for the
answer passed the one test that was tried: on one machine the recall arrives before the next system call. That mutation is
left to the simulator.

The first version of the test with 33 servers waited for 5% of the files in flight, which three new servers never reached.

All 27 tests passed at `1afe561`, on tmpfs and six cores. At `30b9274`, 19 of them also passed with four rounds.

### Separate machines

Commit `96ff362` ran for 7 minutes on 16 server and 4 client machines; [figures-scale.md](figures-scale.md#faults-during-the-move) has
the faults and the results. `rebalance limit` kept the first rebalance running through all of its faults. After the second
power loss of all servers, their counters showed 41,021 parallel commits, 11 recovered decisions, 3,338 recalled read leases
and 59 that were waited out. One server's log thread had made only 58 writes, so the log did use AIO.

Under the limit of 0.15 MiB/s, the moves came in bursts, with a pause of over 20 s. A move waited at most 10 s
for the limit, and later moves then waited for those bytes ([since fixed](rebalance-pacing.md#moves-that-stopped)). The run before `baseline` had failover stalls of 0.99, 1.44 and 1.32 s.

The power loss of these machines keeps direct writes too, so no test has cut the power of a real device's cache.

### Changed tests

Every test, checker and mutation that had lost a line since `920707e` was compared with its old version. The history checker
is unchanged. The following needed more than a look; the others are equivalent or stricter.

| Test | Verdict |
|---|---|
| `LinkResolvesAReplacedSourceAgain` | Its successor requires the same final link, after one `ESTALE` that the kernel repeats |
| `LinkCountOfZeroIsReportedAfterTheLinkThatResolvedTheFile` | Its successor asserts only the notification. The effect needs the kernel, and the unchanged `test_replaced_name_is_always_readable_and_linkable` checks it |
| `TruncationThatTakesSeveralLogEntriesRacesMove` | The same results with the new counter; a test of a hole keeps the old counter |
| `GroupsStaySafeAndConverge` | Exempts only a new counter, which has a directed test |
| `RowsThatArePutAndDeletedNeverFillTheBuffer`, `LookupIsReusedOnlyOnceAndOnlyIfEnabled` | Removed with their features, neither of which was a promise |
| `ThrottleTest` | Rewritten for windows, with tighter bounds |
| `OverloadTest` | Bounds transactions instead of directories, which is what costs messages |

## A counter that a kill erased

On two cores, `test_narrow_directories_widen_during_faults_while_33_servers_grow_to_36` once failed with `widening.committed`
at 0, although its 225 creates had succeeded, which a narrow directory does not allow. Twelve instrumented runs on two cores filled
only one or two directories each and counted 1 to 3 widenings, so a kill of their home can erase all of them. The test now reads
the layout of every filled directory instead.

## Third check

Repeated by a third model that had written none of the code, after `38ddd52` was followed by the mount's path monitor, 20 ms
entry timeouts for new directories, reads past the page cache, network and socket threads, deferred blob removal, staggered
map writes and new compaction settings. It used the mount as ordinary programs do, on local clusters on tmpfs and four cores.

| Promise | Check |
|---|---|
| `getcwd` and `..` follow a remote move, and no other call notices it | Processes work in directories that another mount moves: 2,000 at once, beside renames, after a pause, without the mount point, as another user, in a PID namespace, and with a real-time process that takes their processor |
| Racing writers get only the errors of a local file system | Nine processes on three mounts replace, rotate, link and remove three names |
| SIGTERM, SIGKILL and `umount` end a mount | Each during repairs; the signals also with paused servers |
| Content is current on every open, also past the page cache | Random writes against `read`, mappings, `sendfile` and `cp` on two mounts |
| A cached new directory is renamed atomically | Renames from either mount after 3 to 400 lookups |
| The socket thread changes no answer | The 27 fault tests with its threshold at 0, because their load never reaches it |

### Findings

All but the last are in the path monitor, and all are fixed. None lost data. `test_mount_races.py` keeps most of the cases,
and the mount cases also ran clean under ASan and UBSan.

| Finding | Measured |
|---|---|
| A process whose working directory had moved got `ESTALE` on absolute paths | 41 failures in 104 moves; over 500 in 93 moves beside other renames. Now 0 |
| Without its mount point, a mount refused those paths whenever a rename was running | 31% of the creates. Now 0 |
| After that fix, any link with `..` or a buffer that contained `..` still caused a refusal | `tar` and `cp -a` failed on a late mount |
| A caller that had no processor for 100 ms got the former parent. Seen first under emulation | 4 wrong answers after 28 late repairs. Now 0 after 195 |
| Each request scanned all watches for each pending repair | With 1,000 moved directories, 26 instead of 12,000 `stat` calls per second for every process. Now 5,500 in the first second |
| SIGTERM waited for a repair that waited for an unreachable cluster | Over 60 s. Now 4 to 6 s |
| `get_processor_count` ignored the affinity mask, so a confined process started its polling threads | 32 under `taskset -c 1` |

Two costs remain. When two mounts keep moving each other's working directories, `getcwd` is late after about 40% of the
moves, and `..` is refused as often. Directly after a process has entered 8,000 directories, `rm -rf` of them took 6.0 to 7.8 s
instead of 4.7 to 5.0 s.

### Separate machines at `9a11946`

All 27 fault tests passed at `9a11946`, on tmpfs and six cores. That commit then ran for 6 minutes on 16 server and 4 client
machines; its 672,848 recorded operations were linearizable, also through a shrink with 20 random faults, and failovers took 1.09 to 1.36 s. A limit of 0.03 MiB/s kept the
first rebalance running through all of its faults. Between the two power losses of all servers, their counters showed 57,490
parallel commits, 31 recovered decisions, 1,975 recalled read leases and 60 announced directory changes.

- In the second failover trial, one unaffected shard stalled for 214 ms, and the other twelve for at most 68 ms. The probe
  keeps only the maximum, so that stall cannot be assigned to a fault.
- Three processes moved their own working directories through a second mount, 278 times. No `..` named the former parent and no
  other call failed, but `getcwd` was late 191 times and `..` was refused 204 times.
- Renames of directories between parents took a median of 2.1 s through the library and 2.4 s through a mount, with about 100
  recorder workers making them; each takes the one lock on shard 0. A mount's other renames between directories wait behind them in the kernel, so the mount
  recorder made only 14,133 of the operations. On one machine with 64 such workers, their median was 17 ms, and 15 ms at `38ddd52`.
- These machines and six cores are too few to start the mount's reply thread, so the nine tests of processes, leases and
  partitions were repeated on 18 cores, and passed. The servers' socket thread met faults only before its final trigger, in the run
  with the threshold at 0.

### Changed tests

No mutation patch, no `test_faults_*.py`, no recorder and no line of the checker has changed.

| Test | Verdict |
|---|---|
| `history_tool record --read-tree` | As strict. It repeats the final read if a killed recorder's rename takes effect during it. The failed lookup stays in the checked history |
| `MoveThatWaitsTooLongForAdmissionIsRepeated` | The same assertions, with larger log segments. With the old setting it misses only its counter, and every read is right |
| `KeepsRowsWhenCompactionFindsNoSpace` | The same 16 MB and the same counter, in eight files instead of four |
| `FilesCauseNoRefusal` | A moved file now causes one refusal, which the kernel repeats. The racing writers saw none |
| The tests of former ancestors | They had become weaker, because the mount now repairs the tree above their descriptor. They use `O_PATH` now, and pass |
| The FIFO and PID namespace tests | Stricter. The FIFO and socket cases of the mount's own check are skipped where the kernel checks permissions |

## Fourth check

A fourth model that had written none of the code read `f96fb98` and `9aa8a34`, then ran `9aa8a34` for 7 minutes on 16 server and 4
client machines. [figures-scale.md](figures-scale.md#faults-during-the-move) has the faults and the results. The rebalance ran
through all faults. The shrink was not repeated. The first two power losses fell into the probe's setup, so two more were measured.

### A waiting lock request hides a loss

Found by reading, then reproduced on 7 of 16 files; the defect is older than `f96fb98`. The random faults did not reach it.

1. Two owners on one mount wait for a lock. The client holds none, so neither request has `requires_lock`.
2. One is granted, and the mount is partitioned for 16 s before the other's wait of 1 s ends.
3. The lock expires. Another machine locks, writes and unlocks.
4. The second request is resent unchanged and granted, with its old priority as the start time. The first owner's write and
   `fsync` then succeed and overwrite the newer data.

`52180bc` fixes it. A client sends one lock request of a file at a time, so no grant can outdate another request's `requires_lock`.
Waiting is now a test request, which grants nothing.

Two more were found by reading and not reproduced. The home checks a write against the client's locks as a whole, so a write that
timed out still passes while the client keeps another range locked. A truncation by a process that holds no lock can fail with `EIO`
if another owner's unlock overtakes it; three threads per machine that truncated and locked one file through all faults saw no error.
`52180bc` changes neither.

## Fifth check

A fifth model that had written none of the code read `52180bc` and ran it on 16 server and 4 client machines.

The reproduction was rewritten: on 48 files, two owners on one mount wait, and the holder unlocks one file every 50 ms around the
start of a partition of 16 s. A mount of `9aa8a34` ran beside it as a control, against the same servers.

| Mount | Files granted before the partition | Stale writes that succeeded |
|---|---|---|
| `9aa8a34` | 29 | 5 |
| `52180bc` | 31 | 0; the write and the second owner's `flock` both failed with `EIO` |

A first version of the test detected nothing on the control, because the second owner unlocked before the first one wrote.

[figures-scale.md](figures-scale.md#faults-during-the-move) has the fault run, which found no wrong answer. A first attempt was
discarded unchecked, because the move had finished by the first fault. The second limited it to 0.03 MiB/s per server until the last fault.

Reading found no hang, busy loop, false error or new stale write. **Waiting is less fair than before.** The home used to grant
a waiting request at the unlock. Now the waiter needs another round trip and races with a holder that locks again at once. Against
a holder that kept the lock for 10 ms in a loop, the longest wait in one trial of 9 s was 160 ms, and 35 ms with mounts of `9aa8a34`. A waiter
with a much longer round trip than the holder could starve; that was not tested.

## Sixth check

A sixth model that had written none of the code checked the mount after `48b9100` was followed by one kernel inode per file,
leased paths, mapped writes with byte masks, lock queues and held inodes. It used local clusters on tmpfs, Linux 7.3, ext4 as the
reference, and a machine with a load average of 50 to 200 on 32 cores.

| Promise | Check |
|---|---|
| P1 to P5, also when the clocks of a machine stop | `test_faults_mounts.py`: the recorded load on three mounts, while two servers join, each mount stops together with a server, and a server is killed. Run with wide and with default directories |
| Names, link counts and held inodes are as on a local file system | `test_mount_reference.py`: random calls on two mounts and on ext4, through symbolic links and descriptors of moved or removed directories |
| Unlocking flushes, and locking revalidates | The same, for five open modes, two hard links, mappings, `sendfile`, holes and truncations |
| Locks exclude, and none outlives `close` | The same, for `flock` and open file description locks. All three sequences also run through the faults above |
| Content is visible after `close`, and mappings keep each other's bytes | `test_mount_concurrent_content.py`: growing files beside `stat`, `open`, `link` and `chmod`; six writers of one page; a log with a mapped header; SQLite's rollback journals |
| No lease or earlier lookup gives an outdated answer | `test_mount_failed_calls.py`: the call after one that the kernel has failed by itself |

### Findings

No history showed a lost name or lost content.

| Finding | Result |
|---|---|
| SIGBUS, a short `sendfile`, and zeros in place of appended data | [Four causes](kernel-file-size.md) are fixed. A race within the kernel remains |
| Two holders of a shared `flock` that both converted it waited forever | A conversion that conflicts releases the shared lock, as in Linux |
| After a `rename` that failed with `EXDEV`, `mkdirat` got `ESTALE`, and with `default_permissions` `fstat` was outdated | The mount reads the system call again at the parent of the last component. That adds a read of `/proc` to a mutation |
| After `ENOTDIR`, a `stat` of `/proc/self/fd/N` with the same registers returned the earlier attributes | The lookup of a file that the kernel knows is reused only if the path ends with it. That adds a read of the path |
| `rename`, `link` and `rmdir` returned a false `ESTALE` in 5 of 10 fault tests | None in the same tests after `1b5fd41`, which limits the refusals for a blocked drop of an entry |

Permissions, signals, directory times, admission and operator input got no new test. Only three of the new cases ran on Linux 6.1, and passed.

### Changed tests

| Test | Verdict |
|---|---|
| `test_faults_leases.py` | Weaker: a round could end after one pause. It requires ten waited-out leases again |
| `LeasedDirectoryResolvesWithOneClockCheck` | As strict for the new rule: exactly one request, which is the clock check |
| `StickyBitProtects*` | The same step and assertions, over a range that includes the former one |
| `UncommittedAbortScenario` | As strict since `4ace61a`, which asserts that no lease survives |
| `test_killed_mount_of_a_user_exits_during_an_invalidation` | As strict. It needs `O_RDWR` to cause the invalidation, and still waits for the blocked thread |
| `test_mount_moved_directories.py` | Stricter. The case that accepted `ESTALE` now needs the right answer within 30 s. The cases with cached entries went with that feature |
| The eviction tests | As strict. They observe a new node id, and a held name must now stay. One simulated wait grew from 3 to 5 s |
| Read leases and entry timeouts | Removed with their features. The traversal recorder still checks that `stat` and listings are current, and the one unrelated test was moved |

## Seventh check

A seventh model that had written none of the code checked what followed `3c0bcf4`: eight shards per server, blob directories, the
precopy, protocol threads, follower reads, predicted operands and the second design of the kernel's file size. It used local clusters
on tmpfs and Linux 7.3, at load averages of 30 to 190 on 32 cores.

| Promise | Check |
|---|---|
| P1 to P5 through a growth with a precopy | Three runs of the recorded load on three mounts, while 4 servers with three blob disks and three protocol threads grow to 5. Of 560 linked files of 3 MiB, some are rewritten; 24 readers share one changing file. A disk fails, another is emptied, one and all servers are killed, and mounts stop together with servers. The thresholds were the defaults; each run counted at least 29 claimed precopies, 694 follower reads, 44 parallel phases and 381 restored blobs |
| Threads and follower reads change no answer | 25 fault tests on a build without those thresholds or that of the precopy. Most did not wait for 5% of moving files, which a limited precopy prevents |
| A prediction changes no result | 32,000 random calls of three users on two mounts, compared with ext4; 14 calls after each of 10 changes during a pause with stopped clocks; racing changes beside `stat`, `read` and `execve` |
| Size updates do not deadlock | 56,000 mixed appends, truncations, mapped stores and changes of names on one file. None failed or took 0.9 s |

### Findings

No history showed a lost name or lost content.

| Finding | Result |
|---|---|
| After a pause in which `d` was replaced, `rename("d/a", "d/b")` moved the file of the former `d` | Another thread had removed the entry from the node table, so only the revalidation was refused, and the kernel's plain lookup succeeded. Fixed in `c569fb4`. This or the next error occurred in 4 of 16 runs, and then in none of 36 |
| After that pause, a user's rename of a directory got a false `EACCES` | Its permission check preceded the check of the leases. Fixed |
| `unlink` of a replaced name that had been a mount point got `EBUSY` | Fixed: no prediction for a node that a mount or `O_PATH` may hold |
| `EROFS` instead of `EEXIST` in a directory that is bound read-only onto itself | Documented. Where two errors apply, about 3% of the random calls also got another one than on ext4 |
| **A reader got 100 zeros in place of an append of the same mount** | **Open.** On two cores, 2 of 46,083 nonempty reads. On three, none of 59,217 with `SCHED_FIFO` readers, and none of 20,787 at nice 19. That fits the [window in `filemap_read`](kernel-file-size.md#the-second-design), but does not prove it |

By reading, the first fix leaves one window: the refused name occurs twice in the paths, or they contain `..`, and its entry is
removed between the kernel's start of the revalidation and the mount's receipt of it. Since `96b85cc` the plain lookup is always refused too;
`RefusalOutlastsARemovedEntryWhoseNameOccursTwice` tests that.

On eight cores, 89 tests of faults, references and concurrent content passed at `c569fb4`. At `5cc15c1`, which only removes a server's
assertion, 88 passed, and `test_reader_of_a_growing_file_sees_no_zeros` found the zeros above.

### Changed tests

| Test | Verdict |
|---|---|
| `test_mount_concurrent_content.py` | Stricter: it no longer tolerates outdated results |
| `test_names_and_held_inodes` | Accepts a second error in one case, after it has verified the conditions of both |
| `test_faults_resources.py` | Had been confined to one shard per server. Since `adc38b7` it runs with eight too |
| `test_faults_network.py`, `test_restarts.py`, `test_leader_that_cannot_store_blobs_blocks_no_write` | As strict, with shard ids in place of server ids |
| `RoundTripTest` | As strict for predictions. It no longer counts a create without `O_EXCL` |
| `BulkOverloadTest`, `WriteOrderTest`, `OrphanRelayTest` | As strict or stricter. One counter has moved to a test of its own |
| The mutation patches | The same mutations |
