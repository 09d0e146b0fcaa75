# `cluster restore` continues from copies without logs, and reports no loss

Status: fixed

Found by a tester model. After `rsync` of running servers, each log was quarantined. The restore succeeded, and all 300 files since the last
flush were gone.

**Cause.** A summary gave the last flush as the end of the log. The existing mark of a lost log is also set for each restored directory, so
it could not tell the two apart.

**Fix.** The log records `has_lost_entries` until the replica has caught up. If the voters without an intact log can be a quorum, the
command refuses before it changes a log.

**Test.** `test_incomplete_copies.py::test_restore_without_the_logs_of_a_majority_needs_consent`.

**Cost.** A restore from the copies of a minority needs `--accept-data-loss`, also if they are complete.
