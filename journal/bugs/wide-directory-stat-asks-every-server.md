# The `stat` of a wide directory asks every server

Status: open

**Found by** a tester model.

**Symptom.** On 120 servers, one `cd` or `realpath` through wide directories sends 244 requests.

**Cause.** Each holder records the time of its own last entry change, and a `stat` collects all of them with `get_entry_change`, also for an unchanged
directory.

**Proposed fix.** Cache the merged time under a lease that a holder revokes before its next change. Its cost for writers is unmeasured.

**Test.** `test_operation_costs.py::test_stat_of_an_unchanged_wide_directory_does_not_ask_every_server`.
