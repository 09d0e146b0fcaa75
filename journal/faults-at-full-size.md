# Power losses in a growth at full size

## Question

Written before the machines were started. Does every promise hold when 120 servers grow to 160 under load, and two servers lose power, then all, during the precopy and again while names move?
One machine cannot answer it: its servers share one page cache and one disk, and it cannot run 160 of them under load. In the earlier runs at this size only two servers failed, or the growth had ended before the first fault.

The first run found [a crash of a mount](bugs/thread-exits-during-detach.md). The second asks the same question of the build with its fix.

**The servers lost nothing in either run, and both growths finished without an operator. The second run had no error or wrong answer.**

## Method

Each server had a virtual machine with 2 cores, Linux 7.3, and its data and witness directories on 8 GiB of ext4. All settings were the defaults, and the addresses were host names.
20 further machines with 4 cores had four mounts each, and kept their power. Run 1 used `c18cd3ad`, and run 2 the commit of the fix, on other machines.

| Part | What it did |
|---|---|
| [`workflow_load`](../docs/internals/benchmarks.md#the-workflow-benchmark) | 2,000 workers offered 16,000 calls per second, with `--seed 11` and no preload |
| A load that records the state of every file | `workflow_load` soon deletes its results, and reads only an eighth of its archive again. So 640 further workers first wrote 97 GB in 189,000 files. They then made about 1,100 operations per second: create, link, unlink, rename (also over a name, and of directories), append, overwrite, truncate, read and list. Each checked its result through a second mount. A quarter of the names were in four shared directories |
| Power loss | It killed the machine's programs and dropped its unsynced writes. Each of the 644 starts after one found that a file without `fsync` had lost over a second of appends |
| Two servers | The pair that shared most shards: 14 among the old servers in the precopy, and 16 among the new ones afterwards. One and two of those shards kept a single blob holder. The first pair returned after 25 s. The second was still down when all lost power |
| All servers | They lost power within 0.6 s, and were started 10 s later |
| `rebalance limit` | 2 MiB/s around the faults, otherwise none. It prolongs the precopy, but hardly the moves of precopied files |
| Final check | Through new mounts: every listing, each name's inode, size, link count, mode and `mtime`, and all bytes of the recorded files. The outputs of `workflow_load` were compared with the mounts through which it had verified them. Then `hlfs fsck --verify-content --compare-replicas` |

In a rehearsal with 8 processes, the final check reported each planted damage: two changed bytes under the former `mtime`, a removed name and an added link. `workflow_load` reported changed references.
The second load and the scripts of the faults are not in the repository.

## Figures

Each cell has run 1, then run 2. The status was sampled about once per second, so its times are upper bounds.

| | Two, precopy | All, precopy | Two, names | All, names |
|---|---|---|---|---|
| Seconds after the join | 11; 8 | 58; 55 | 154; 142 | 166; 155 |
| Last status before the fault | 2.0; 2.1 of 26 GB precopied | 12.0; 11.8 GB | New table, no file moved | 22,905; 29,413 files moved |
| Handoffs committed before the fault | None | None | None; under 700 | 10,695; 9,616. After the start, 3,625; 3,833 more |
| Until the status says that every shard serves, s after the second loss or the last start | 2.5; 2.3 | 12.1; 8.1 | 2.7; 2.9 | 10.6; 12.3 |
| Until 14,000 calls complete in a second, likewise | Never fewer | 4; 6 | Never fewer | 7; 11 |
| Longest call of `workflow_load` around the fault, s | 4.4; 5.2 | 25; 22 | 4.7; 4.7 | 25; 27 |

Without a fault, the longest call of a second already took 2 to 4 s, and the hosts withheld up to 54% of a client machine's CPU time. One status in 12 before the join showed a shard without a leader.
After a start of all servers, the last shards waited for servers that were still reading their data directories, or for an election.

| | Run 1 | Run 2 |
|---|---|---|
| Growth: duration, moved files, GiB | 210 s, 64,485, 23.9 | 196 s, 65,814, 24.0 |
| Calls of `workflow_load`: completed, unissued | 4.17 million, 297,000 | 4.23 million, 269,000 |
| Operations of the second load | 255,000 | 237,000 |
| Errors | 716, all on the mount that crashed | 0 |
| Wrong answers | 1, [attributed to the harness](#failures) | 0 |
| Recorded files, their names and GB, all right at the end | 217,725, 269,810, 94 | 215,864, 266,277, 94 |
| Outputs of `workflow_load` that were compared | 52,480, except two directories | 52,504 |
| fsck: violations, misplaced files, uncompared replicas | 0, 0, 0 | 0, 0, 0 |

In run 2, fsck's 371,432 names are exactly those that the two loads expected. The unissued calls are the backlog of four or five slow client machines, and in run 1 also the rest of the failed tasks.
No server exited by itself or logged an error. The runs took 102 and 107 core-hours.

## Failures

- **In run 1, one of the 80 mounts crashed** during the first outage of all servers. [The cause](bugs/thread-exits-during-detach.md) is fixed. One run without such a rare crash proves little; its reproduction on one machine is the evidence.
  The recorded files of its workers were all right. `workflow_load` abandons a worker's results after an error, so those of about 50 workers were not checked against their expected state.
  Two of their directories, whose deletion the crash had interrupted, lacked their first outputs.
- **`workflow_load` counted one wrong answer in run 1:** `ENOENT` for a `mkdir` on that mount. The dead mount was replaced under the running load, which left its mount point empty for a moment. The last failed `mkdir` calls are from that second,
  and the parent existed. The report has no time for the single call, so this is an inference.
- In run 1, the second load stood still for about 8 s after the last start, 4 s longer than `workflow_load`. The cause was not traced.

## Not checked

- A client's power loss, a server that stays down or returns empty, failure domains, snapshots, locks and partitions.
- Linearizability: apart from the shared references and directories, each file had one worker.
- The promise that a shard serves within 2 s of its leader's failure. The samples are too coarse, and the machines too noisy.
- Torn blocks, and the loss of a create or rename that another file's `fsync` has followed: this power loss causes neither. Peers got connection resets at once, not silence.
- A server had only about 3 GB and 12,000 replicas of files, so a start read little.
