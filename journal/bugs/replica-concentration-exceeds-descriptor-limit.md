# A removal within one failure domain exhausted the descriptors of its last server
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Of 24 servers in three racks, each with a limit of 1,024 open files, seven of one rack were removed. The eighth got a
  replica of every shard and exited with "Too many open files".
- **Cause:** The check of the limits assumed equal shares, which failure domains and weights do not give.
- **Fix:** A creation, a join, a removal and a change of a weight, a domain or the shard count also check the planned placement. Each server
  that gains replicas needs 64 descriptors for every three that it then has.
- **Failed attempt:** The first version did not count replicas that the planner postpones while it lacks a server's status. A loaded test run
  accepted the removal, and the unit test gets the same result without statuses.
- **Tests:** `DescriptorLimitTest`, `test_replica_concentration.py::test_changes_that_concentrate_replicas_are_refused`.
- **Cost:** With unequal domains or weights, servers at the minimum limit need a higher one before such a change.

[Automatic replacements](replacement-exceeds-descriptor-limit.md) are not checked.
