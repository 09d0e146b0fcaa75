# `get` copied new content with the old size

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The copy of a file with buffered writes on a mount had its new header but not its tail. An incremental export and fsspec's `cat` of a pattern missed those writes.
- **Cause:** The attributes were those from before the recall, and two paths recalled nothing.
- **Fix:** Each of them recalls the writes, and uses the later attributes.
- **Test:** `test_export_targets.py::test_copy_has_the_buffered_writes_of_a_mount`.
- **Cost:** One or two more requests for a file that a mount is writing, also in `du`.
