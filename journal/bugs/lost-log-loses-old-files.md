# The accepted loss of the last minute's log destroys older files
Status: fixed

- **Found by:** a tester model.
- **Symptom:** 100 flushed files were renamed into another directory, and 38 s after their moves all logs were lost. After `log/reset` or
  `cluster recover`, 78 to 96 of them gave `EIO` for good. Files that a rename had replaced had neither content.
- **Causes:** A replica removes a blob file once its log has the deletion. Without the log, it continues from flushed rows that still reference the file.
  Also, a move's source can flush its decision while the destination has the file only in its log.
- **Failed attempt** (`3ae88bf`, undone): A blob file waited for a flush of its deletion, and a move for a flush at its destination. That kept 600 of 600
  files through six losses. But every eighth flush starts a compaction of the whole base level, and old table files are deleted at 64 MiB/s. With 2.4 GB of
  rows and no fault, 40 deletions per second left 19 GiB of them in 180 s, and RocksDB stalled writes. The shards also no longer fell back together, so
  `fsck --repair-names` refused [a half-applied widening](recover-leaves-partial-transactions.md) in 4 of 4 runs, instead of none.
- **Second attempt:** Deletions in large shards waited for the regular flush. The flushes of moves remained, and about 40 renames per second still left 19 GiB in
  60 s. A disk that fills in plain use is worse than this bug, which needs the loss of every copy of a log.
- **Fix:** Blob files and a move's source [wait for the regular flush](../retention-until-flush.md).
- **Test:** `test_accepted_data_loss.py::test_log_reset_keeps_the_content_of_an_older_file`, `test_lost_moves_keep_older_files` and `RandomLossTest`.
