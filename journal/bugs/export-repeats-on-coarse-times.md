# Each export copied everything again if the target stored whole seconds

Status: fixed

- **Found by:** a tester model.
- **Symptom:** No repetition kept a file.
- **Cause:** Times were compared in nanoseconds.
- **Fix:** If the target's `ctime` is a whole second, its `mtime` is compared in seconds. Other granularities, such as the 100 ns of SMB, still cause copies.
- **Test:** `test_sync_comparison.py::test_export_to_whole_seconds_copies_each_file_once`.
- **Cost:** None.
