# fsspec's `find` succeeds with a part of the tree
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** In an outage, or beside the removal of a symlink, `find`, `glob` and a recursive `get` left out whole directories.
- **Cause:** fsspec's `walk` skips a directory after any `OSError`, and `ls` raised the error of one vanished symlink.
- **Fix:** hlfs's own `walk` skips only missing directories. A vanished symlink is listed without a destination.
- **Test:** `test_python.py::test_fsspec_find_raises_the_error_of_a_subdirectory`, which injects the error, and
  `test_fsspec_find_is_complete_beside_a_changing_symlink`.
- **Cost:** None.
