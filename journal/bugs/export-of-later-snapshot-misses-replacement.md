# The export of a later snapshot missed a replacement by a file of equal size and `mtime`

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A snapshot is taken, two directories are exchanged, and then the snapshot is exported. The export of a later snapshot exits with 0, but their files keep the old content.
- **Cause:** A copy's `ctime` stands for the time at which it was current, but the copy of a snapshot's file was current only at the snapshot's creation.
- **Wrong guess:** That the target must record the snapshot's time, which [a local one cannot hide](../sync-decisions.md#renamed-directories). A replacement that the `ctime` hides precedes the copy, so the first export can see it.
- **Fix:** After it has changed a copy, the export of a snapshot looks the path up in the live tree, and in the later snapshots unless the live file and its directories are unchanged (`LaterViews`).
  If one has other content of equal size and `mtime`, the copy gets the extended attribute `user.hlfs.compare_content`, and each sync compares it until it is replaced. A target that cannot store that fails the export.
- **Rejected:** Another `mtime` on that copy, as after [an exchange during an export](export-misses-exchange-during-its-run.md), would make the earlier export wrong. A record on each directory would show in every export.
- **Cost:** One lookup for each changed copy, and one for each later snapshot if the live file has changed. The table has seconds for 5,000 files of 16 KiB, in three alternating runs. Three servers
  and the command shared four CPUs of a loaded machine, with all files in memory.

  | Export | Before | After |
  |---|---|---|
  | Of the latest snapshot | 1.34, 1.33, 1.24 | 1.75, 1.90, 1.95 |
  | The same, unchanged | 0.44, 0.32, 0.38 | 0.30, 0.32, 0.28 |
  | With 10 later snapshots | 1.55, 1.37, 1.33 | 1.93, 1.73, 1.85 |
  | The same, after the live tree's removal | 1.40, 1.74, 3.93 | 5.24, 4.11, 4.98 |
- **Errors of the first version,** found by a tester model and tested since: it missed a copy whose other name `--delete` removes, its lookup waited for a paused mount's buffered writes, and an import copied the attribute.
- **Not changed:** By the code, a kill between a copy and its lookup still hides the replacement. On a target without extended attributes, only the first export reports it: another `mtime` would make that snapshot impossible to export. The return to an earlier snapshot is [another bug](sync-misses-replacement-behind-change-time.md).
- **Test:** `test_sync_comparison.py::test_export_of_a_later_snapshot_notices_exchanged_directories`.
