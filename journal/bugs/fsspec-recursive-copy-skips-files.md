# fsspec's recursive `copy` into a new directory omits files
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `copy("/run/*", "/new", recursive=True)` succeeded without the files that sort before the first subdirectory.
- **Cause:** The inherited `copy` ignores `FileNotFoundError`, which is meant for vanished sources, also for a target's missing
  parent.
- **Fix:** A recursive copy creates the parents.
- **Test:** `test_python_copies.py::test_recursive_copy_into_a_new_directory_is_complete`.
- **Cost:** A `stat` for each file; not measured.
