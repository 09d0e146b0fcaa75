# fsspec reads another file for a name with brackets
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `cat`, `copy` and `get` of `sample[1].txt` delivered `sample1.txt`.
- **Cause:** The inherited `expand_path` takes every such name as a pattern.
- **Fix:** hlfs's own `expand_path` looks the name up first.
- **Test:** `test_python.py::test_fsspec_existing_name_is_no_pattern`.
- **Cost:** One lookup for each pattern.
- **Mistake in the first fix:** a tester model found that it missed the sources of `put`, and `fsspec.open`
  (`test_fsspec_put_and_open_use_the_named_files`).
- **Remainder:** a tester model found that `get` and `copy` of fsspec 2026.9 still selected the target as for a pattern. `run[1]` and `run[2]` were
  merged into one directory, and `get("sample[1].bam", "output.bam")` created a directory. Both now select their targets as `put` does
  (`test_python_copies.py::test_copy_of_a_name_with_brackets_creates_a_file` and `test_brackets_do_not_change_the_target_of_a_directory`, which
  fail without the fix only with such a release).
