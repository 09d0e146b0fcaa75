# A change during a maintenance passed the check of descriptor limits
Status: fixed

- **Found by:** a tester model.
- **Symptom:** While a server with a limit of 256 open files was in maintenance, `server set --weight` lowered the weights of the rest of its
  domain. After `maintenance end`, it exited in one run, and got 45 replicas and 2,006 EMFILE errors in the other. Without the maintenance, the
  change is refused.
- **Cause:** The planner [postpones moves](rebuild-targets-maintenance.md) to a server in maintenance, so `check_added_replicas` did not count them.
  `maintenance end` plans them without a check. The moves for balance that wait for a rebuild were not counted either.
- **Fix:** The check also counts the plans after the rebuild and after the maintenances. The first server to end its maintenance can get the replicas
  that several would share, so a server whose limit might be too low for that gets a plan of its own.
- **Test:** `test_maintenance_descriptor_limit.py`; `DescriptorLimitTest.ChangeCountsMovesThatWaitForAMaintenance`,
  `ChangeCountsMovesToTheFirstServerThatEndsItsMaintenance` and `ChangeCountsMovesThatWaitForARebuild`.
- **Cost:** A join, a removal or a `server set` computes one more plan during a maintenance, and twice as many while a server is marked as failed.
  It is refused if any postponed move exceeds a limit, even one that an [automatic replacement](replacement-exceeds-descriptor-limit.md) has caused.
