# Concurrent parts of an import failed if files had become directories
Status: fixed

- **Found by:** a tester model. 0.3.0 does not have it.
- **Symptom:** 5 of 30 parts of `sync --delete` reported a renamed directory, and deleted nothing. None of 30 did in turn, or after the fix.
- **Cause:** One part removed the file and created the directory. Another part's removal missed the file, found the name again, and concluded that the parent had moved.
- **Fix:** Only the same file under that name shows a move.
- **Test:** `test_sync_removals.py::test_concurrent_parts_replace_entries_that_have_changed_their_type`.
