# Two sources that were imported in turn into one target were read completely in each run

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Each import compared the content of all its files and renewed their `ctime`, although the sources had only the root in common.
- **Cause:** [The record of a directory's source](sync-misses-exchanged-directories.md) changed at the root in each run, and all descendants inherited that as a rename.
- **Fix:** A directory whose own record matches inherits nothing. One without a record stores the inherited time.
- **Test:** `test_sync_comparison.py::test_alternating_imports_compare_no_file_in_their_own_directories`.
- **Not changed:** The files directly in a shared directory are compared in each run, because that cannot be told from an exchange.
