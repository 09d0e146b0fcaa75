# fsspec copies a list of files to the wrong targets
Status: fixed

- **Found by:** a developer model, reading fsspec 2022.11.
- **Symptom:** `get([b, a], [b_copy, a_copy])` swapped the contents. So did `copy` and `put`.
- **Cause:** fsspec sorts the sources, but not the targets.
- **Fix:** `expand_path` keeps the order, and `put` copies pair by pair.
- **Test:** `test_python.py::test_fsspec_pairs_lists_of_paths_in_their_order`.
- **Cost:** None.
- **Mistake in the first fix:** a tester model found that a recursive copy skipped a missing source, which shifted the pairs. It now
  raises (`test_fsspec_recursive_copy_refuses_a_missing_source`).
