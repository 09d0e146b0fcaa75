# fsspec's `rm("file/")` removes a regular file

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** `rm`, `rm_file` and `mv` of `file/` removed or moved the regular file, although a pattern with that slash matches only directories.
- **Cause:** They stripped the slash from a name that exists. The [earlier fix](fsspec-ignores-trailing-slash.md) covered only patterns.
- **Fix:** They raise `NotADirectoryError` before any change.
- **Test:** `test_fsspec_patterns.py::test_name_with_a_trailing_slash_does_not_remove_a_file`.
- **Cost:** One `stat` for each source with a trailing slash.
