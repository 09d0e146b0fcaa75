# The check of descriptor limits accepted a concentration while a shard's report was missing
Status: fixed

- **Found by:** its integration test, twice on a loaded machine.
- **Symptom:** A removal and a change of a failure domain were accepted, although one server would then get more replicas than its limit of
  open files permits.
- **Cause:** Without its leader's report, a shard counts as large as the used space of a disk. The planner then finds no space on the last
  server of a domain, and keeps the present member or selects one in another member's domain. That sets no `lacks_space`, which was the
  [check's](replica-concentration-exceeds-descriptor-limit.md) only sign of postponed moves. A later plan made the moves without a check.
  The failed runs left no statuses; the unit test gets the same result from statuses without reports.
- **Fix:** The check always plans again without regard to space, and uses each server's higher count of the two plans.
- **Tests:** `DescriptorLimitTest.ChangeCountsMovesThatWaitForReports`,
  `test_replica_concentration.py::test_changes_that_concentrate_replicas_are_refused`.
- **Cost:** A second plan for each such change; not measured. A full server needs a limit for the replicas that it would get with space.
