# A recursive copy fails while several of its directories change without a pause

Status: open

- **Found by:** a developer model, as the limit of [a fix](copy-passes-omit-or-refuse.md).
- **Symptom:** `put -r`, `get -r` and fsspec copy all that they find and then fail with `EBUSY`, although no file is missing. That needs two directories that
  never stay constant for one listing (a local one for 10 ms more), or a new directory in each of 10 passes.
- **Cause:** The listings of such a tree equal those of a tree in which a file moves ahead of each listing.
- **Fix:** None. For a cluster, each range could record the last departure of a file to another directory. A local source on a network file system has no equivalent.
- **Test:** `test_copy_busy_sources.py::test_copy_beside_a_new_directory_in_each_pass_succeeds`, an expected failure.
