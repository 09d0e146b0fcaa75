# After a slow shutdown, one missing server blocks shards

Status: open

**Found by** a tester model.

**Symptom.** Ten servers get SIGTERM 1.5 s apart, and the last stays down. The status has `SHARD_BLOCKED`, and 4 to 10 of 120 reads fail. `cluster recover
--accept-data-loss` ends that, and lost nothing.

**Cause.** `RaftNode::should_exclude_voter` delays exclusions only while there are five voters. After the first two, each stopping member is excluded at once,
until two remain.

**Proposed fix.** Keep three voters in a group with metadata members, or let a command suspend exclusions before a shutdown.

**Test.** `test_shutdown_exclusions.py::test_four_of_five_servers_serve_after_a_slow_shutdown`.
