# `rebalance wait` returns before the moves of a weight reset

Status: fixed

**Found by** a tester model.

**Effect.** After `server set ID --weight 0`, the wait returned at once and a third of the files moved later.

**Cause.** The weight changed only at the server's next poll.

**Fix.** The change takes the last reported capacity. Only a server that has not reported to this map leader gets its weight
later.

**Test.** `test_membership_commands.py::test_weight_reset_adds_its_table_before_it_returns`.

**Cost.** None.

For that case, and for a restart on another disk, `rebalance wait` also waits until the weights follow the reported capacities.
