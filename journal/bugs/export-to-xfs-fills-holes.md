# An export to XFS allocated holes

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A sparse file of 192 MiB took 251 MiB.
- **Cause:** XFS preallocates after the end of a growing file.
- **Fix:** A sparse local copy gets its size first.
- **Test:** `test_export_targets.py::test_export_sets_the_size_of_a_sparse_file_first`.
- **Cost:** None.
