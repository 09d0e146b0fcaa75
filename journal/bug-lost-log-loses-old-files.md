# The accepted loss of the last minute's log destroyed older files
Status: fixed

- **Found by:** a tester model.
- **Symptom:** 100 flushed files were renamed into another directory, and 38 s after their moves all logs were lost. After `log/reset` or
  `cluster recover`, 78 to 96 of them gave `EIO` for good. Files that a rename had replaced had neither content.
- **Causes:**
  1. A replica removed a blob file once its log had the deletion. Without the log, it continues from flushed rows that still reference the file.
  2. A move's source could flush its decision while the destination had the file only in its log. Then no rows had the file, whatever its size.
- **Fix:**
  1. A released file also waits for a flush of the rows. That flush starts within 1 s, so an idle shard returns the space too.
  2. The destination's leader flushes its rows before the source decides. The source keeps its commit record until the destination has flushed
     the resolution too, because a restored intent without that record would abort. A recovery continues from the newest rows of a group.
- **Tests:** `LostLogTest`, one simulated test for each cause.
- **Cost:** A replica that deletes blobs flushes every second instead of every 16 MiB or 60 s, which causes more compactions. A batch of moves
  costs up to two flushes at its destination, and writers of its files wait for the first.
  A join that moves a quarter of 40,000 small files took 8.4 s instead of 6.5 s (one run each, on a loaded machine); the rate beside a foreground load is not measured.
  A member that lags while its peers restart more often needs a snapshot, as `LaggingFollowerPassesBlobThatWasDeletedBeforeRestart` now expects.
  `Ping` and `CommitRecord` have a new field each.
- **Failed attempts:** None.
- **Limits:** A full disk [removes files without a flush](bug-full-disk-removes-blobs-before-flush.md).
  If the destination's leader loses its whole data directory and both followers lose their logs, a file that has just moved is lost.
