# Counted copies

## Problem

Three rules let a server delete blobs, and they disagreed: one for the removal of a running voter, one for an excluded member, and a log index for substitutes.
Each inferred copies from roles. Tester models lost acknowledged files with one disk fault
([leaving holders](bugs/leaving-holders-delete-last-copies.md), [leaving substitutes](bugs/leaving-substitutes-delete-copies.md)), and with two after an
[interrupted upload](bugs/incomplete-upload-counts-as-copy.md). The campaign counted copies only after the faults had healed.

## Options

The first three were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Each replica reports a verified log index, and the leader's count permits all deletions | The count can be days old when a replaced server returns, and misses corrupt copies. A full holder keeps a whole replica on the leaving server, so two full servers can wait for each other |
| Only a verification of each blob by the deleting server | Its kept files are outside the group, so no read finds them. After one disk fault, reads fail until it has sent them |
| Substitutes write through `incoming/` | It costs a rename for each upload during an outage, and covers neither existing files nor a holder that defers |
| **Both:** the leader's count ends a move, and a verification permits each deletion | Chosen |

The verification reads the content. A check of the names would be cheaper, but would delete the only intact copy beside corrupt ones.

A failed member may leave beside one full holder. Otherwise its move would stay open, and the planner starts no balancing move during a rebuild, so the holder would get no space.

Failed members are ignored in the search for a blob only if some copy is corrupt. Without that condition, the successors of three holders that are down would declare every blob lost.

## Wrong guesses

- The first version checked only the local map before a deletion. The log can promote a member before its map does, and its sweep would then count a file that is about to be deleted.
- The first `DeletionChecker` reported a move between two blob disks whose target a fault had just replaced (seed 2000).

## Cost

Each of the three holders reads a blob once for each surplus copy, as background work. The table has the seconds from `server remove` to the end of `rebalance wait`, for one of six
servers on tmpfs. The builds ran alternately on 4 processors of a loaded machine. Hard disks were not measured.

| Files | Before | After |
|---|---|---|
| 3,000 of 20 KB | 1.48, 1.31, 1.36 | 2.16, 2.27, 1.69 |
| 200 of 4 MiB | 2.32, 2.38, 2.45 | 2.89, 3.92, 3.33 |

With the `DeletionChecker` and the faults during moves, the earlier servers fail 7 of the campaign's first 100 seeds.
