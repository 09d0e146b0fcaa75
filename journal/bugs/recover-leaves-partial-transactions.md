# A recovery that loses writes leaves transactions half applied
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One member lagged during 40 renames, the other two lost their disks, and `cluster recover --accept-data-loss` succeeded.
  Seven listed names could then be neither read nor removed. Nine older files had no name left and counted as misplaced, so no later
  rebalance or removal finished. `fsck` reports this; the status does not.
- **Cause:** One shard falls back behind transactions that the other shards have committed.
- **First, partial fix:** `fsck --repair-names` repairs links, unlinks, renames and moves of files and directories, and creations and removals
  of directories. It is a separate step, because it scans all rows and needs a quiet cluster. It adds the request `ReconcileName`, and nothing
  to other requests. Each pass runs the first of these stages that has work:
  1. Duplicate inodes and forward rows, because a birth shard without its row reports an existing file as deleted.
  2. Missing and surplus entries. A surplus entry stays until the stored parents lead from the root to a name of its file.
  3. Names that are taken or not connected to the root are replaced by a surplus entry, and otherwise move to `/lost+found`.
  4. Pointers.
- **What that left open:**
  - A lost handoff, widening or grant prevents the whole repair.
  - So does a duplicate inode that [cannot be discarded](../../docs/reference/fsck.md#duplicate-inodes), because it may have a confirmed change or
    readable data.
  - If a shard repeats a lost move that the birth shard still has, the check of the forward row's generation in
    `RebalanceActions::apply_action` aborts that server. This happens before any repair. It was seen only in the simulator, and has no test.
- **Fix:** [The rebuild of derived rows](../rebuild-of-derived-rows.md) replaces those stages, and the recovered shards serve only after it. A birth shard ignores
  an outdated forward row, and a holder replaces an entry that it adopts twice.
- **Tests:** `RandomLossTest`, `RebuildTest`, `NameRepairTest`, `test_accepted_data_loss.py` and `test_name_repair_limits.py`.

## Random losses with the first fix

A simulation that is not in the repository lost 300 random attempts to change names, with the resulting moves and without widenings. It required a
clean check, a path to every inode, and a removal of a server. With one shard per server, 400 seeds showed only the three mistakes below, which are corrected.
With two to four, 236 of 240 passed: two ended in the abort above, and two kept a duplicate.

- No redirect leads to the holder of a removed directory, so the report has to name the shard of each entry.
- For the same reason, pointers in such a directory cannot be updated. As part of the first stage, they repeated it without end.
- An entry of a removed directory can name another removed directory, which cannot move to `/lost+found`.

## Designs that the first fix omitted

- A repair within unlinks and moves needs no operator, but would run code that removes entries in every cluster.
- A lost handoff leaves a bucket with two holders or none. The repair would have to merge their entries and rebuild the grants.
