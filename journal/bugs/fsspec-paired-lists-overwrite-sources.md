# fsspec's `put` and `copy` of two lists write several sources to one name

Status: fixed

- **Found by:** a developer model, in a review of the [earlier fix](fsspec-list-ignores-trailing-slash.md).
- **Symptom:** `put(["a/counts", "b/counts"], ["results/"] * 2)` and `copy` keep only the later file, without an error. With the single target
  `"results/"`, they raise `FileExistsError`.
- **Cause:** Each pair of the lists acts like a call of its own. The source's name is appended to the target only when that pair is copied.
- **Fix:** `copy`, `get` and `put` compare the final targets before the first copy, and raise `FileExistsError` if different files have the same one.
  That includes a repeated file name, as in `mv`. Directories, missing sources, file objects and devices may still share a target.
- **Limit:** Paths are compared as text, so two paths of one target, as through a symlink, count as different.
- **Tests:** `test_copy_known_issues.py::test_lists_with_one_directory_target_lose_no_file`, `test_lists_with_one_file_target_are_refused` and
  `test_repeated_target_that_loses_no_file_is_accepted`, with fsspec 2022.11 only.
- **Cost:** `stat` calls only for a repeated target. fsspec's local file system accepts a repeated file name, and keeps the later file.
