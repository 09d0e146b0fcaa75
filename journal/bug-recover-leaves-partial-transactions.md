# A recovery that loses writes leaves transactions half applied
Status: open

- **Found by:** a tester model.
- **Symptom:** One member lagged during 40 renames, the other two lost their disks, and `cluster recover --accept-data-loss` succeeded.
  Seven listed names could then be neither read nor removed. Nine older files had no name left and counted as misplaced, so no later
  rebalance or removal finished. `fsck` reports this; the status does not.
- **Cause:** One shard falls back behind transactions that the other shards have committed, and nothing reconciles them.
- **Test:** `test_accepted_data_loss.py::test_lost_renames_leave_a_consistent_tree`, an expected failure.
- **Attempts:** None was built. A file's home could restore a missing entry or remove a dangling one. That does not repair lost moves,
  handoffs and directories, which need a repair pass over all shards.
