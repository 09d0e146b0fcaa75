# fsspec's `put` and `copy` of two lists write several sources to one name

Status: open

- **Found by:** a developer model, in a review of the [earlier fix](bug-fsspec-list-ignores-trailing-slash.md).
- **Symptom:** `put(["a/counts", "b/counts"], ["results/"] * 2)` and `copy` keep only the later file, without an error. With the single target
  `"results/"`, they raise `FileExistsError`.
- **Cause:** Each pair of the lists acts like a call of its own. The source's name is appended to the target only when that pair is copied.
- **Attempts:** None. The targets would have to be resolved and compared before the first copy, which costs a `stat` for each pair.
- **Test:** `test_copy_known_issues.py::test_lists_with_one_directory_target_lose_no_file`, an expected failure.
