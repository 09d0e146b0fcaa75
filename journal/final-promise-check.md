# The promises, checked against a record of the clients

A model that wrote no product code listed the promises, recorded what clients sent and received while servers failed under load, and checked the record.
[independent-check.md](independent-check.md) has the earlier checks.

```sh
TMPDIR=/dev/shm tests/promises/check_promises.py /tmp/run1 --seed 1 [--preload-mib 3000]
```

## Method

Seven servers with default settings (five voters, narrow directories) grow to nine. Changes of weights then keep files moving. The clients are two mounts, two library recorders,
`hlfs.Client`, `hlfs sync`, `hlfs bench` and readers of snapshots. A seed fixes the order of the faults, but not the timing of the processes.

| Faults | Required while they last |
|---|---|
| Kill, pause or isolation of two servers; kill of all, after which one stays down; three restarts beside a dead server | Every recorder of a history completes about 200 further operations, without an operator |
| An old or an empty disk beside a dead server; a partition into halves; a one-way partition; stopped clocks of a server, also of an isolated one; a paused or isolated mount; TCP resets; kill of one | No error and no wrong answer |

A second checker, which an earlier model wrote and which is not in this repository, has its own recorder and its own model of the file system. Its runs add removals, replacements,
corrupt blobs, packet loss, overlapping faults, a client with a timeout of 700 ms, open files without names and listings of 9,003 names.

All runs had 4 processors of a 32-core machine at load averages of 60 to 390, and their data on a tmpfs. **No latency on this page is a measurement of the product alone.**

## The promises

The counts are the sums of seeds 9 and 10 on the final product code, that of `e1bf95a`. They had 30 faults, 21 of which began during a rebalance, and 119 snapshots. The servers counted at least
6,212 moves, 209 links during a move (151 on a third server), 53 renames during a move and 553 just after one, and 5,584 refusals of an outdated layout.

| Promise | Check | Count | Violations |
|---|---|---|---|
| P1 to P4: acknowledged changes survive, link counts are exact, renames are atomic, no answer is wrong, each mutation executes once | The history of the library and both mounts is linearizable, including a final read of everything | 353,873 | 0 |
| No link is lost, and no file through the unlink of its first name in a move | Files that get a new link and lose their oldest name keep their id, link count and content | 4,251 | 0 |
| P5: the rebalance finishes, and nothing is misplaced | `rebalance wait`, then `fsck --verify-content --compare-replicas` | 2 | 0 |
| Every operation is served in a growth, and through two failed servers | No call of a job fails, except `..` (see below); progress during the faults | 60,461 | 0 |
| A move keeps `stat`, content, holes and extended attributes | Both links of 160 files are compared with their first description | 4,181 | 0 |
| Closed content is visible to every later open | Versions of 24 files of 5 MiB | 6,232 | 0 |
| Write delegations: an open sees another mount's unflushed write; and its mapped store | Versions | 2,405; 2,287 | 0 |
| Write delegations: an `mtime` that is set after a write stays | | 1,317 | 0 |
| Leases on demand: a path follows a directory's move; so does `..` of a held directory | Also after 4 s without use | 7,400; 1,349 | 0 |
| Locks exclude | A counter under `flock` on both mounts and the library | 4,040 | 0 |
| Appends occur once and in order | The final log, before and after the restore | 9,760 | 0 |
| `hlfs sync` keeps content, hard links, modes, times and extended attributes | Import and export of a changed tree | 150 | 0 |
| A snapshot equals one state between its request and its reply, and keeps it | Four modeled trees have their states of one common instant; read at once, and again later | 262 | 0 |
| A snapshot's link counts are exact | Names are counted in the trees of the random workloads | 786 | 0 |
| `cluster restore`: copies wait for it; the state equals the backup; former clients fail; no id repeats; a rolling backup keeps unchanged files | The final reads of the jobs and the snapshots are repeated; fsck | 4 restores | 0 |

The second checker ran on the same code, with 16 faults, one join, two removals and 13 changes of weights. It found no violation in 179,048 library calls and 84,845 checks of paths,
which include 47 open files without names, 456 large listings and 2,525 comparisons of `mtime` order.

## Earlier runs

No history was rejected, and no job saw a violation, except as under [Findings](#findings).

| Code | Faults | Operations in the history | Checks of the jobs | Remark |
|---|---|---|---|---|
| `eb74236` | 15 | 187,391 | 35,224 | |
| Snapshots, before their merge | 15 | 219,203 | 51,526 | 19 snapshots |
| Delayed appends, not adopted | 15 | 159,098 | 31,232 | |
| One scheduler for each server, before its merge | 15 | 216,322 | 47,412 | |
| The same | 6 | 251,901 | 56,988 | 3 GB more; four faults during the precopy |
| Marker queries without heartbeats, before their merge | 15 | 188,553 | 36,185 | |
| `7933a25` | 15 | 519,156 | 136,958 | 3 GB more; five faults during the precopy; 106 snapshots. Ended before the restores, to save memory |
| `ba25dc8`, second checker | 19 | 173,502 | 88,118 | 5 joins and 3 removals; one violation |

## The checkers detect violations

| Planted | Result |
|---|---|
| In each run, 15 single records are falsified: a link count, content, a listing, a lookup, outdated versions, a former parent, a repeated increment, a lost append, an outdated tree, an error | All rejected in every run that reached this step |
| A server that recalls no directory lease | Failed after 7 s: an old path resolved after its rename |
| A server that recalls no write delegation | 580 of 983 opens missed a buffered write, and 958 of 1,031 a mapped store |
| A move that omits its last changes | The product's own check ended three servers, so this shows nothing about the checker |

## Findings

| Finding | Result |
|---|---|
| [A buffered write changed the content and kept the `mtime` of a later write](bugs/buffered-write-keeps-mtime-of-later-write.md). Only the second checker compares these times | Fixed in `3123f4d` |
| [Two slow servers raise the p99 five times](bugs/slow-server-stays-guessed-leader.md) | Open |
| After a growth with 3 GB, the cluster took up to 219 s after a fault to become healthy | No promise. Changes of weights were moving replicas, at about 30 MB/s on saturated processors. Without the 3 GB it took up to 121 s at a load average of 390, with a passing `REPLICA_BLOCKED` whose cause was not captured |
| `..` of a held directory failed with `ESTALE` in 103 of 1,452 calls on the final code, whose directory moves about once a second | Documented for a late mount, so the checker permits it. It never named the former parent |
| One of the first 65 round trips through `hlfs sync` differed | Probably the test's error: it created files of one size within one tick of the clock, which `sync` is documented to take for equal. That record kept only a digest. The test now waits 20 ms between changes and records the differences, and none has recurred |

## Two failures without an operator

The six reproductions passed at `eb74236` and at `e1bf95a`; the table has the latter. Each has 16 or 20 servers, four mounts and 100 calls per second. None needed an operator, lost a change or had a call fail or take 3 s.

| Scenario | Calls | Longest, s |
|---|---|---|
| All servers crash, and one stays dead | 2,047 | 2.7 |
| One of five domains is lost, and another server restarts 2 s later | 2,473 | 1.3 |
| Two fail, and one returns | 3,233 | 1.5 |
| A restart 2 s after a crash | 2,447 | 0.6 |
| A crash during a reboot | 3,251 | 1.5 |
| Two consecutive pauses of 8 s | 2,113 | 1.4 |

**Two of the servers die while 8 grow to 11, and stay dead.** `hlfs bench` ran at 600 operations per second beside 1 GB of files; that is not the peak load. The replacement timeout was 20 s instead of 300.
No call failed, every name was verified, and `fsck --verify-content` was clean.

| Commit | Fault | Longest call, s | p99 before, ms | p99 from 5 to 20 s, ms | p99 in the rebuild, ms | Growth and both rebuilds, s |
|---|---|---|---|---|---|---|
| `eb74236` | SIGKILL | 1.46 | 20 | 211 | Not awaited | |
| `ba25dc8` | SIGSTOP | 1.77 | 5.9 | 69 | 73 | 54 |
| `ba25dc8` | SIGKILL | 2.00 | 19 | 21 | 168 | 37 |

The limit of 2 s held, once by 1 ms. Twice the steady p99 was **missed** in two of three runs. The moves share the four processors with all servers, and in the first run the p99 of the growth was 162 ms
in a window that includes the start of the fault, so these runs do not separate the causes.

In the histories, whose load is heavier, the longest library call around the loss of two servers took 1.1 to 5.2 s, and the longest call of a mount 6.6 s.

**Two slow servers of nine:** the p99 after 10 s was 4.9 times the healthy one in both runs at `eb74236`. The target of 1.5 is **missed**.

**Each of seven servers is killed during `cluster set --voters 5`**, at `eb74236`: `REPLICA_MOVING` was reported after each kill, and the change finished 3 to 11 s after it. The 40,008 recorded
operations were linearizable, no client got an error, and fsck was clean. A first attempt proved nothing: the status lists the intended voters, so it never waited for the change.

## Not checked

- Power loss and real disks: a tmpfs keeps everything through `kill -9`. Full, hung and failing disks, corrupt logs and stores, killed mounts, wall-clock steps, `cluster recover` and upgrades are left to the integration tests.
- More than 13 servers in a history, separate machines, failure domains other than in one reproduction, and the user's size and rate.
- Two damaged disks of one shard, which the assumptions exclude. Outages of a mount above 15 s. Users other than root.
- Files that change between the copies of a rolling backup: only the unchanged archive and fsck are checked. `hlfs sync` with a changing source, a kill or `--part`. `hlfs snapshot restore`, schedules and snapshot mounts.
- On the final code: a precopy, the two deaths in a growth, the slow servers and the change of the voter count. They ran on the commits named above.
- Thousands of workers on one lock, and the expiry of a dead client's lock. The time limits of the documents, except as above.
- The promises about commands, status, metrics, security, formats and installation, which no record of file operations decides.

## Simulation seeds, and later changes

| Commit | Failed of the campaign's fresh seeds |
|---|---|
| `eb74236`, `e10db8b` | 0 of 4,000 each |
| `17290f9` | 1 of 46,000: [an open missed a recalled write](bugs/deposed-recall-misses-write.md) |
| `eaa5f88`, with that fix | 0 of 36,000 |

The target of 100,000 on the final code was not reached. The campaign damages the disks of one server at a time, also with five voters. 62 of the 122 mutations were run, and all are detected.
Two changes of the product followed the records above: that fix, and the removal of the [early lookup](early-operand-lookup.md).

## The check after the last fixes

A tester model that wrote none of the code repeated the check on `9b045be5`. Each run had 4 processors of a loaded machine, and its data on a tmpfs. No record has a lost change or a wrong answer.

| Method | Faults | Checked | Planted violations |
|---|---|---|---|
| `check_promises.py`, seeds 2745 and 2747 | 30, of which 23 began during a rebalance; 4 restores | 270,525 operations are linearizable; 64,327 checks of jobs and snapshots | 30 of 30 rejected |
| The second checker, two runs | 43 of 29 kinds, with full disks and corrupt logs, rows and blobs; 10 joins, 11 removals and 17,691 moves | 471,498 operations are linearizable; 265,738 checks of paths; fsck is clean | 106 of 106 rejected |
| Upgrades from 0.1.0, 0.2.0 and 0.3.0, also after a kill in a growth or removal | | Trees, snapshots and acknowledged changes are intact in 40 of 40 scenarios | A damaged tree is rejected |

The second checker reported two waits, neither of which was reproduced separately:

- Six shards had no leader while two servers were isolated, about 2 s after a join. The failure domains had had three, one and one servers, which gives three voters. By the logs, the fourth voter had its replica and the fifth did not,
  so the two were half of the voters. The record lacks the configurations themselves. The other 30 probes during a fault finished within 5 s.
- After TCP resets, a removal exceeded the checker's 70 s, and then finished. A failed check of surplus blobs is repeated after up to a minute.

The same checks ran on `1cb5ede3`, which lacks one change of the client: no violation in 774,778 operations. One of its 40 upgrades failed, because a directory's times were 1.1 s later than 0.1.0 had reported.
That is probably the [lag of that release](bugs/directory-times-lag.md), which alone gave an outdated `mtime` in 2 of 288 rounds.

**The records cannot decide** what a real power loss keeps, anything at the user's size or on separate machines, most time limits, steps of the wall clock, or the [known issues](../docs/known-issues.md).
Nor do they decide the promises about commands, status, metrics, security and installation.
