# `sync` misses a replacement by a file of equal size and `mtime` after a traceless change of the copy

Status: open

- **Found by:** a developer model, while it fixed [exchanged directories](sync-misses-exchanged-directories.md).
- **Symptom:** A source file is replaced by one of equal size and `mtime`. Before the next sync, another program links the copy and removes that link, or sets the mode that it already has.
  The copy keeps its old content. So does an export whose source becomes another directory without a rename, such as an earlier snapshot.
- **Cause:** The copy's `ctime` is the only record of when it was current, and such a change cannot be told from the sync's own renewal.
- **Fix:** None. `--verify` finds it.
- **Test:** `test_sync_comparison.py::test_sync_notices_a_replacement_after_a_change_of_the_copy[removed_link]`, an expected failure.
- **Attempts:** The copy's creation time is used where the change has left a trace. For all files, it would make each sync read every file that has ever had a `chmod` or a new link.
  An exact record needs an extended attribute on each copy, which a local target would show.
