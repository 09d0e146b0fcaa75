# `sync` misses a replacement by a file of equal size and `mtime` after a traceless change of the copy

Status: fixed in part

- **Found by:** a developer model, while it fixed [exchanged directories](sync-misses-exchanged-directories.md).
- **Symptom:** A source file is replaced by one of equal size and `mtime`. Before the next sync, another program links the copy and removes that link, or sets the mode that it already has.
  The copy keeps its old content. So does an export whose source becomes another directory without a rename, such as an earlier snapshot.
- **Cause:** The copy's `ctime` was the only record of when it was current, and such a change cannot be told from the sync's own renewal.
- **Fix:** A file is also compared if it may have got its name after the copy's creation, and since a sync has last finished its directory without an error.
  An import stores that time, for each part, in the directory's hidden record. An export takes the target directory's `ctime` for it, and renews that.
- **Cost:** An import sends two more requests for each existing directory that it changes. After an interruption or an error, the files that a run has added to such a directory are compared once.
- **What remains:** Exports, if the directory's `ctime` has advanced too: by another program, an interrupted run or another part. A part that replaces one of two linked names can advance both: a tester model got 10 of 60 stale files that way. Also an export that gets another source. `--verify` finds both.
- **Attempt that failed:** A build compared every file that may have got its name after the copy's creation. That needs no record, but after one `chmod -R` of the source, each later sync read all content.
  The table has seconds for that unchanged tree of 5,000 files of 16 KiB, in three alternating runs on four CPUs of a loaded machine.

  | Direction | Before | Fix | Failed attempt |
  |---|---|---|---|
  | Import | 0.25, 0.25, 0.42 | 0.29, 0.30, 0.35 | 2.18, 1.97, 2.10 |
  | Export | 0.33, 0.25, 0.44 | 0.35, 0.28, 0.40 | 1.51, 1.92, 1.54 |
- **Why a local target needs a record:** A `chmod` of the source followed by a sync leaves the same `statx` values in the target as a replacement followed by another program's change. Each read erases a record in `atime`,
  and one in an extended attribute would make every such export differ from its source.
- **Tests:** In `test_sync_comparison.py`: `test_sync_notices_a_replacement_after_a_change_of_the_copy`, `test_parts_notice_the_replacement_of_a_linked_name` and
  `test_export_without_xattrs_notices_a_replacement_after_its_snapshot`, whose remaining cases are expected failures, and `test_sync_compares_no_file_that_an_earlier_run_has_added_or_checked`.
