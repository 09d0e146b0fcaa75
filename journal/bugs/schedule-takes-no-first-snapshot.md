# A new schedule takes no snapshot at once

Status: fixed

**Found by** a tester model.

**Symptom.** A schedule of `--every 1h` is ended, and its snapshot deleted. `--every 7d` then succeeds, but takes none for up to 7 days.

**Cause.** `is_snapshot_due` compares the clock with `last_scheduled_time`, which `SnapshotCoordinator::apply_change` keeps across changes of the schedule.

**Fix.** A request that changes the interval clears `last_scheduled_time`. One that repeats it does not, because each further snapshot would delete the oldest one.
Names have whole seconds, so that snapshot waits for the next second if its name exists. A second tester model found that it failed otherwise.

**Test.** `test_snapshot_schedule_changes.py::test_second_schedule_takes_a_snapshot_at_once`.
