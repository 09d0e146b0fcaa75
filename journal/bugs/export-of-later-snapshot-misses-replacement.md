# The export of a later snapshot misses a replacement by a file of equal size and `mtime`

Status: open

- **Found by:** a tester model.
- **Symptom:** A snapshot is taken, two directories are exchanged, and then the snapshot is exported. The export of a later snapshot exits with 0, but their files keep the old content.
- **Cause:** A copy's `ctime` stands for the time at which it was current, but the copy of a snapshot's file was current only at the snapshot's creation.
- **Fix:** None. `--verify` finds it.
- **Test:** `test_sync_comparison.py::test_export_of_a_later_snapshot_notices_exchanged_directories`, an expected failure.
- **Attempts:** None was built. The target would have to record the snapshot's time, and [a local one can hide no record](../sync-decisions.md#renamed-directories). The cluster cannot tell it either, because the earlier snapshot is usually deleted. Another `mtime` on the copy, as after [an exchange during an export](export-misses-exchange-during-its-run.md), would make the earlier export wrong.
