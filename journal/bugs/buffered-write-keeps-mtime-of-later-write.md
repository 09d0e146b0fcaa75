# A buffered write changes the content, but not the `mtime` of a later write

Status: fixed

- **Found by:** a model, in the [check of the promises](../final-promise-check.md): once in 173,502 library calls. `020d796` has it too.
- **Symptom:** a library client buffers a write. Another client sets the file's `mtime`, and then a further write replaces that time. When the buffered write
  arrives, the content and `ctime` change, and `mtime` stays. `rsync` or `hlfs sync`, if it has copied the file in between, does not copy it again.
  Without the `utime`, the buffered write adds 1 ns.
- **Cause:** a write that precedes `modify_time_set_at` keeps the file's time, so that an explicit time stays. That field was not cleared when a later write replaced the explicit time.
- **Fix:** a change of the content, or of `mtime` to the current time, clears that field. A write checks it again after its last suspension.
  A row that 0.2.0 has written keeps the field until its next such change.
- **Scope:** the home recalls the writes of a mount before it sets a time, so a mount is affected only if it does not answer for 15 s.
- **Test:** `test_client_limits.py::test_buffered_write_changes_the_mtime_of_a_later_write`, and
  `WriteAgeScenario.EarlierWritesKeepAnExplicitModifyTimeOnlyUntilItIsReplaced`.
