# Excluding a member that is down

**Problem.** A restarted voter waits for every other voter ([raft-recovery.md](raft-recovery.md)). Among 120 servers one is
usually down, so a routine restart blocked the common shards, or the map group, until an operator accepted data loss. The
blocked group could not replace the dead server either.

**Decision.** The leader makes a voter that is down an excluded learner, which no restart awaits. Each arrow is one committed entry:

```
voter -> removed voter -> excluded learner <-> learner -> voter
```

## Why it is safe

The group has the voters A and B and the excluded C. At most one disk is damaged. A restarts with any disk, B answers, and the more
complete of their logs shows C as excluded, without a pending removal.

1. That configuration is proposed only after the removal of C has committed with the voters {A, B}. So B has every entry up to the
   removal, including those that A and C committed without it.
2. Every commit with the voters {A, B} includes B.
3. A commit without B needs a third voter. A promotion is proposed only after the commit of a configuration in which that
   learner is not excluded. By 2, B has that entry, and its answer makes A wait for the learner. If a later entry excludes the learner
   again, its leader had committed its term on A and B, so a promotion from an earlier term can win no election.
4. So B's answer covers every committed entry, and A supports no candidate below it. That rules out C, which may still consider itself
   a voter. Every leader since the removal had B's vote, so B also reports the highest such term and any live lease.

No step uses a clock. The delay and the refused connection only select the time of a change that is safe at any time.

Blobs (I5): a follower stores an entry only after its blobs, so the commit of the removal puts every referenced blob on both
voters. An upload that no entry references yet delays the removal until both have it or it is released. Two copies are still a majority after a promotion.

## Options

| Option | Result |
|---|---|
| Trust a marker of a clean shutdown on the restarted disk | Rejected. A backup of a stopped server has the marker too |
| Demote the voter in one entry | Rejected by reasoning. A live C stores the uncommitted demotion, A loses its disk, and C alone has an entry that A and C committed. As a learner, C neither requires that entry nor campaigns. The existing removal never sends the entry to C before its commit |
| Promote an excluded learner in one entry | Loses data: A promotes C and commits with it while B is cut off, A returns empty, and A and B elect B. This is the mutation `promote-excluded-learner` |
| Let the learner replace a failed voter automatically | Rejected. The election is safe, but the failed voter does not learn of the promotion, which is the previous row. It is what `hlfs cluster recover` does |
| For the override, the surviving voter appends a configuration with a higher term | Rejected. It would win against a learner with a more complete log. The override changes who may vote instead, and the usual comparison of logs selects the leader |
| Drop an excluded member that is leaving anyway | Rejected. One restart during a move would leave two copies for the hours that the move takes |

## The delay

Two double faults pull in opposite directions. After a permanent crash, a restart of a second member blocks the group if it comes
before the exclusion. During or just after a partition, the permanent failure of a second member blocks the group if it comes after the
exclusion. The table gives the seconds in which the second fault blocks the group: simulated, idle group, sampled every 250 ms, mean over
the three choices of the first server.

| Delay | `kill -9` | Power loss | Partition of 2 s | 4 s | 10 s | 30 s |
|---|---|---|---|---|---|---|
| 1 s | 0.4 | 1.3 | 1.2 | 3.3 | 9.2 | 29.3 |
| 2 s | 0.4 | 2.2 | 0.4 | 2.2 | 8.2 | 28.4 |
| **5 s** | 0.4 | 5.3 | 0.0 | 0.0 | 5.2 | 25.2 |
| 8 s | 0.4 | 8.3 | 0.0 | 0.0 | 2.1 | 22.2 |
| 1 h | 0.4 | all 30 sampled | 0.0 | 0.0 | 0.0 | 0.0 |

```sh
build/release/bin/replication_test --gtest_also_run_disabled_tests --gtest_filter='*LongerDelay*'
```

A second of delay adds a second for each power loss, and saves one for each partition or stall that outlasts it. There is no
optimum without fault rates, which we have not measured. We assume that stalls of a few seconds are far more frequent than power
losses, and restarts far more frequent than permanent failures. 5 s ignores the short stalls, and leaves room for a repeated
election within the target of 10 s.

A process that has exited must restart, and then awaits both voters anyway, so waiting for it gains little. A refused
connection therefore skips the delay. By itself that reduces the window after `kill -9` from that of a power loss, 5.3 s, to 0.4 s.

## Side effects

- Between the removal and the next entry the member is in no configuration, so the log was free to be compacted past it, and every
  restart would have needed a snapshot. Nothing is compacted for that reason while a removal is unconfirmed (found by reasoning).
- Every applied configuration forced a checkpoint. With exclusions, a lagging member then needed a snapshot after its peers had restarted,
  which `RemovedBlobTest` noticed. Only a change to or from a sole voter forces one now.
- A move no longer finishes while a member of the new placement is down. It used to remove a live voter and leave two live copies.
- A new shard counts as created with an excluded member, or a join with one dead server would wait forever.
