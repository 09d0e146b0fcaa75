# fsspec's `put` of a pattern skips the siblings of a removed file

Status: open

- **Found by:** a developer model, in a review of the [earlier fix](bug-fsspec-put-skips-directories.md).
- **Symptom:** With fsspec 2022.11, a local file is removed while `put("runs/*/reads/*", ...)` lists its directory. The call succeeds without any match
  from that directory.
- **Cause:** A pattern is matched with fsspec's local `walk`, which skips a directory after any `OSError`. The listing of that release raises for a removed file.
- **Attempts:** The listing of the earlier fix is not used for patterns, because an unrelated unreadable directory would then fail the call.
- **Test:** `test_copy_known_issues.py::test_fsspec_put_of_a_pattern_keeps_the_siblings_of_a_removed_file`, an expected failure.
