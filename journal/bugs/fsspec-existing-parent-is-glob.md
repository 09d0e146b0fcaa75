# fsspec's `rm("/run[1]/*.bam")` deletes the files of `/run1`
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `glob`, `cat`, copies and mappers took the wrong directory too. A missing name with brackets was omitted from a
  list without an error.
- **Cause:** The [earlier fix](fsspec-existing-name-is-glob.md) looked up only the whole path.
- **Fix:** Matching starts below the last existing component that looks like a pattern. Brackets without a match raise
  `FileNotFoundError`.
- **Test:** `test_python_copies.py::test_pattern_below_a_bracketed_directory_removes_only_its_files` and
  `test_existing_parent_is_no_pattern`.
- **Cost:** Lookups for each component that looks like a pattern; not measured.
