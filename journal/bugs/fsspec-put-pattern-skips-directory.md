# fsspec's `put` of a pattern skips the siblings of a removed file

Status: fixed

- **Found by:** a developer model, in a review of the [earlier fix](fsspec-put-skips-directories.md).
- **Symptom:** With fsspec 2022.11, a local file is removed while `put("runs/*/reads/*", ...)` lists its directory. The call succeeds without any match
  from that directory.
- **Cause:** A pattern is matched with fsspec's local `walk`, which skips a directory after any `OSError`. The listing of that release raises for a removed file.
- **Fix:** A pattern is matched with the listing of the earlier fix, which skips only the removed file.
- **Rejected:** The `walk` of that fix is not used, because an unrelated unreadable directory would then fail the call.
- **Tests:** `test_copy_known_issues.py::test_fsspec_put_of_a_pattern_keeps_the_siblings_of_a_removed_file` and
  `test_fsspec_put_of_a_pattern_skips_an_unreadable_directory`.
- **Cost:** None.
