# Automatic replacements can exhaust the descriptors of the remaining servers
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Nine of twelve servers with a limit of 512 open files stopped one after another and were replaced. The other three exited
  with "Too many open files". With a limit of 4,096 they kept running.
  A rack's last server gets too many replicas as well if it returns after the others were removed.
- **Cause:** The planner ignores the limits, and only an operator's changes are checked against them.
- **Fix:** `SpaceBudget` also counts descriptors, for blob holders and metadata members. A server gets at most one replica for 14 descriptors, which is 1.5 times what an operator's change
  permits: that check itself would refuse even the first replacement in a cluster at the minimum limit. A replica that does not fit goes to another domain, or the status is `REBUILD_BLOCKED`.
- **Cost:** Beyond that limit, a shard has two replicas in one domain, or keeps two copies, until the limit is raised.
- **Test:** `test_replica_concentration.py::test_servers_survive_the_replacement_of_others`.
