# A hole punch through a large sparse file was quadratic

Status: fixed

- **Found by** a tester model.
- **Symptom.** One `fallocate` through 40,000 blocks of 16,000 bytes took 50 to 84 s and caused 102 to 241 leader changes.
- **Cause.** `remove_data` removed the last 2 MiB of the range's rows for each log entry, and scanned the whole remaining range without a suspension to find them.
- **Fix.** It removes from the start of the range, and its scan ends with the log entry. That punch takes 3.3 s, without a leader change. [The same mistake elsewhere](unbounded-steps-depose-leaders.md).
- **Tests.** `TruncationScenario.HolePunchTakesBoundedSteps`; `test_operation_costs.py::test_one_hole_punch_costs_no_more_than_many_small_ones`.
