# A join of two servers, or in one rack, moves existing replicas
Status: open

- **Found by:** a tester model. Release 0.1.0 promised that a join of several servers moves no existing replica, but moved them for a new rack.
- **Symptom:** 6 + 2 servers moved 16 of 147 replicas. 6 + 3, and 8 + 4 in four racks, moved none.
- **Cause:** such servers cannot give their shards three failure domains among themselves. Their followers go to old servers, and the
  planner returns as many replicas to the new ones.
- **Attempts:** none was built. Without that exchange the old servers would exceed their shares, which are promised to follow the weights.
  `rebalance plan` [counts these replicas](rebalance-estimates.md).
- **Test:** `test_operator_input.py::test_join_of_two_servers_moves_no_existing_replica`, an expected failure.
