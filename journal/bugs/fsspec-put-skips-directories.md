# fsspec's recursive `put` skips the content of local directories

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** `put(recursive=True)` succeeded and created an empty directory for a local one that the caller cannot read. With fsspec 2022.11, it did the
  same if one of the directory's files was removed during the listing.
- **Cause:** fsspec's local `walk` skips a directory after any `OSError` of its listing.
- **Fix:** The tree is listed by the `walk` of hlfs, which skips only missing directories, and by a listing that skips only removed files.
- **Remainder:** The match of a pattern still uses fsspec's `walk`, so an unrelated unreadable directory does not fail it, as in a shell. It could
  [skip the siblings of a removed file](fsspec-put-pattern-skips-directory.md).
- **Tests:** `test_copy_limits.py::test_fsspec_put_reports_an_unreadable_directory` and `test_fsspec_put_keeps_the_siblings_of_a_removed_file`.
- **Cost:** Such a `put` raises `PermissionError` before it copies anything.
