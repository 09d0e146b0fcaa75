# `sync` can miss a replacement by a file of equal size and `mtime`

Status: open

- **Found by:** a developer model, while it fixed [the usual forms](sync-misses-change-with-equal-mtime.md).
- **Symptom:** Two directories are exchanged, and one then gets a new entry. Their files have equal sizes and times, and keep their old content in the target. The same holds for files above 4 MiB, and if the copy gets a new link before the next sync.
- **Cause:** No change time shows the replacement any more, and the target does not record its source's identity.
- **Fix:** None. `--verify` finds it.
- **Test:** `test_sync_comparison.py::test_sync_notices_exchanged_directories_that_have_changed_since`, an expected failure.
- **Attempts:** Change times cover renamed files and otherwise unchanged directories. The rest needs the source's identity beside each copy; see [the design](../sync-decisions.md).
