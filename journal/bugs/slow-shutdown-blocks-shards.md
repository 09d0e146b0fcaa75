# After a slow shutdown, one missing server blocks shards

Status: fixed

**Found by** a tester model.

**Symptom.** Ten servers get SIGTERM 1.5 s apart, and the last stays down. The status has `SHARD_BLOCKED`, and 4 to 10 of 120 reads fail. `cluster recover
--accept-data-loss` ends that, and lost nothing.

**Cause.** `RaftNode::should_exclude_voter` delays exclusions only while there are five voters. After the first two, each stopping member is excluded at once,
until two remain.

**Fix.** A group with five voters [keeps all five](../passive-voters.md), so four of them can always continue. Voters that are down become passive instead of learners.

**Cost.** A shard stops while three of its five voters are down, even if they failed one after the other.

**Test.** `test_shutdown_exclusions.py::test_four_of_five_servers_serve_after_a_slow_shutdown`.
