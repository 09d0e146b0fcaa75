# After a failed append, later appends were stored but returned short counts
Status: fixed

- **Found by:** a tester model, as a regression of the fix for [failed appends](failed-divided-append-is-acknowledged.md).
- **Symptom:** the program wrote each remainder again: the file had 5,860,544 bytes instead of 4,500,000.
- **Cause:** the last part of a divided append got the descriptor's error, which stays until `fsync`.
- **Fix:** it gets the status of its own append.
- **Test:** `test_mount_divided_writes.py::test_append_after_a_failed_one_returns_the_stored_count`.
- **Cost:** none.
