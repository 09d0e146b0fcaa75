# Automatic replacements can exhaust the descriptors of the remaining servers
Status: open

- **Found by:** a tester model.
- **Symptom:** Nine of twelve servers with a limit of 512 open files stopped one after another and were replaced. The other three exited
  with "Too many open files". With a limit of 4,096 they kept running.
  A rack's last server gets too many replicas as well if it returns after the others were removed.
- **Cause:** The planner ignores the limits, and only an operator's changes are checked against them.
- **Test:** `test_replica_concentration.py::test_servers_survive_the_replacement_of_others`, an expected failure. It showed the bug
  in 10 of 10 runs for its author, but in none of 6 for a tester model.
- **Attempts:** None was built. The operator's check would refuse even the first replacement in a cluster at the minimum limit, and leave its
  shards with two copies. A fix needs a descriptor budget in the planner, like `SpaceBudget`, and a problem code for the shards that do not fit.
