# After a loss of logs on a full disk, a deleted file can return without content
Status: open

- **Found by:** the review of [another fix](bug-lost-log-loses-old-files.md), of which this is the remainder.
- **Symptom:** A file is deleted, overwritten or moved while the disk has no space for a flush. All logs of its shard are lost before the next flush.
  After `log/reset` or `cluster recover`, the file is back, and reads fail with `EIO`.
- **Cause:** A replica whose flush fails for lack of space removes released blob files without it. So does a full follower that cannot append.
- **Fix:** None. The flush needs the space of those files, so a server that kept them would stay full although its files were deleted.
- **Test:** `test_accepted_data_loss.py::test_truncation_on_a_full_disk_is_undone_completely_or_not_at_all` is an expected failure.
- **Cost:** None.
- **Failed attempts:** None was built. A reserve for flushes exists, but another program can fill it.
