# A forward clock step changed correct times of buffered writes
Status: fixed

- **Found by:** two tester models, as three regressions of [announced steps](clock-step-reverses-mtime.md).
- **Symptom:** One client's buffered write got an `mtime` after that of its later write. The triggers were the restart of a reference
  server that was 30 s ahead, a backward and a forward step beside an idle client, and a correction of over an hour after a forward
  step.
- **Cause:** For clients that miss an announcement, servers added the step to each time in the range that it had skipped. Correct
  timestamps lie there too, after a backward step.
- **Fix:** That correction is removed. [Missed steps](missed-clock-step-reverses-mtime.md) remain open.
- **Failed attempt:** Starting the range at the hybrid time of the step fixed only the first trigger.
- **Test:** `test_wall_clock_step.py::test_buffered_write_keeps_its_time_in_a_range_that_a_step_once_skipped`.
- **Cost:** None.
