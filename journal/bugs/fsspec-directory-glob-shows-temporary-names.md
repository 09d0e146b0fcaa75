# fsspec's `glob("d/")` shows a transaction's temporary names

Status: fixed

- **Found by:** a tester model.
- **Symptom:** In a transaction, `glob("d/")` returned `d/.NAME.XXXXXX` for each uncommitted file, unlike `glob("d/*")`.
- **Cause:** fsspec 2022.11 lists a directory whose name ends in `/`. The [earlier fix](fsspec-pattern-misses-uncommitted-files.md) covered
  only paths with a wildcard.
- **Fix:** That result also gets the names that the commit would leave, and raises `ValueError` if one does not exist yet.
- **Test:** `test_fsspec_patterns.py::test_glob_of_a_directory_has_no_temporary_names`.
- **Cost:** None.
- **Regression:** A tester model found that `glob` of a plain name raised `FileNotFoundError` in 842 of 1,874 calls while another client created and
  removed it. The fix always asked for details, so `info` followed `exists`. A name that is removed between the two is now no match
  (`test_glob_of_a_name_that_is_removed_meanwhile`).
