# A recovery that loses writes leaves transactions half applied
Status: open

- **Found by:** a tester model.
- **Symptom:** One member lagged during 40 renames, the other two lost their disks, and `cluster recover --accept-data-loss` succeeded.
  Seven listed names could then be neither read nor removed. Nine older files had no name left and counted as misplaced, so no later
  rebalance or removal finished. `fsck` reports this; the status does not.
- **Cause:** One shard falls back behind transactions that the other shards have committed.
- **Partial fix:** `fsck --repair-names` repairs that case: links, unlinks and renames of files. The file's home restores or removes each
  mismatched entry in a transaction that fails if the entry is consistent. It is a separate step, because it scans all rows and needs a
  quiet cluster. It adds the request `ReconcileName`, and nothing to other requests.
- **Still open:** Lost moves, handoffs, and creations, removals or renames of directories. Any violation that they leave prevents the whole
  repair, except that a name in a removed directory is only skipped.
- **Tests:** `NameRepairTest` and `test_accepted_data_loss.py::test_lost_renames_leave_a_consistent_tree` cover the fix.
  `test_lost_directory_renames_leave_a_consistent_tree` is an expected failure.

## Designs that were not built

- A repair within unlinks and moves needs no operator, but would run code that removes entries in every cluster.
- Directories need a check for cycles: the parents that two homes store can be from different times.
- A lost move leaves two inodes or none. The higher generation must win, and the forward row and the pointers must follow it.
- A lost handoff or directory leaves ranges without grants. Their entries need a new holder, or a `lost+found` directory.
