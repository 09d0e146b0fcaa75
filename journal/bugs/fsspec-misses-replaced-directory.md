# fsspec can still mix two versions of a replaced directory

Status: fixed

- **Found by:** a developer model, in a review of the [earlier fix](fsspec-get-mixes-directory-versions.md).
- **Symptom:** The call succeeds with files of both versions if:
  1. a directory is replaced and restored within the `copy`, `get` or `put` of one file;
  2. a local directory is removed and created again with the same inode number during its `put`;
  3. a directory or a symlink in the path of a pattern is replaced during its `cat`.
- **Cause:** Files are opened by path. A copy compares the directory's inode number only before and after each file, and `cat` compared nothing.
  By its code, `put` also accepts a local directory that has become a mount point, because an automount looks the same.
- **Fix of case 3:** `cat` of a pattern or with `recursive` lists and compares like `get`. It finishes the old version behind a replaced symlink, and
  a file of a replaced directory fails with `EBUSY`.
- **Cost:** Two `stat` calls for each file. `cat` of 1,000 small files in 200 directories took 0.84 s instead of 0.64 s (medians of three runs, four
  servers on one loaded machine). For 1,500 small files in one directory, a tester model measured 2.6 to 3.9 times the former duration (six alternating pairs,
  ten servers on one loaded machine).
- **Remainder:** Cases 1 and 2 are open, and no fix was tried. The Python client cannot open a file relative to a directory, and `put` cannot keep a
  descriptor for each directory. `hlfs get -r` and `hlfs put -r` [finish the old version](copy-mixes-directory-versions.md).
- **Tests:** `test_copy_known_issues.py::test_fsspec_copy_of_a_restored_directory_has_one_version` and `test_fsspec_put_of_a_recreated_directory_has_one_version`,
  expected failures. Case 3 has `test_fsspec_cat_of_a_pattern_has_one_version`, `test_fsspec_cat_reports_only_its_replaced_directory` and
  `test_key_of_cat_names_the_current_file`.
- **Later fix:** [One implementation](../one-copy-implementation.md) reads through directory handles, and so does `cat`. The tests pass; that of a replaced directory's `EBUSY` became a case of `test_fsspec_cat_of_a_pattern_has_one_version`.
