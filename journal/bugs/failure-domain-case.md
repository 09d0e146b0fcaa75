# `Rack1` and `rack1` are two failure domains

Status: fixed

**Found by** a tester model.

**Effect.** Two replicas shared a rack while the status was healthy.

**Cause.** Domains were compared byte by byte.

**Fix.** The map leader gives each domain one spelling. See [operator-input.md](../operator-input.md).

**Test.** `test_operator_input.py::test_domains_ignore_case_and_plan_counts_the_replicas_that_a_new_rack_moves`.

**Cost.** Such replicas move after the upgrade.
