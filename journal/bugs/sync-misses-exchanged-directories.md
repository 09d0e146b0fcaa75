# `sync` missed exchanged directories whose files had equal sizes and times

Status: fixed

- **Found by:** a developer model, while it fixed [the usual forms](sync-misses-change-with-equal-mtime.md).
- **Symptom:** Two directories were exchanged, and one then got a new entry. Their files kept their old content in the target. The same held for files above 4 MiB, for an exchange at or above
  the source's root, and if the copy got a new link before the next sync.
- **Cause:** A rename was guessed from the directory's `ctime` and `mtime`, which each new entry advances. A link advances the copy's `ctime`, which was taken for the time at which it was current.
- **Fix:** The cluster stores a directory's `rename_time`, and an import records each source directory's inode number in its copy. A copy with foreign links or other metadata counts as current
  only at its creation. See [the design](../sync-decisions.md#renamed-directories), and [what remains](sync-misses-replacement-behind-change-time.md).
- **Test:** `test_sync_comparison.py::test_sync_notices_exchanged_directories_that_have_changed_since`, `test_sync_notices_an_exchange_at_or_above_its_source`,
  `test_import_notices_exchanged_directories_that_another_program_has_copied`, `test_sync_notices_a_replacement_after_a_change_of_the_copy`,
  and against needless comparisons `test_sync_compares_no_file_below_directories_with_new_entries`.
- **Cost:** An import makes one more change for each new directory, and two more reads for each existing one. A copy with foreign links is compared in each run if its source's name may be newer.
