# The estimates of a rebalance omit work

Status: fixed

**Found by** a tester model.

**Effect.** The ETA was 0 s at 18% of a rebalance, and `rebalance plan` did not count the replicas that move when servers join in
one new rack.

**Cause.** The ETA covered only the files that were queued already, and the plan ignored the domains of the new servers.

**Fix.** The estimate includes directories with the old layout. `plan` takes `--domain` and runs the placement.

**Test.** `GrowthProgressTest.RemainingBytesIncludeDirectoriesWithTheOldLayout`,
`test_operator_input.py::test_domains_ignore_case_and_plan_counts_the_replicas_that_a_new_rack_moves`.

**Cost.** Not measured.
