# After an outage of 5 minutes, a job succeeded with an empty output, and nothing reported it

Status: fixed

- **Found by** a tester model.
- **Symptom.** `python3 job.py > output` wrote its result during an outage of 310 s and exited with 0. The file was empty, a later `sync output` succeeded,
  the mount logged nothing, and it exited with 0.
- **Cause.** The client dropped a write at its timeout. The close in the job's exit consumed the error, whose result the kernel discards. A background mount
  sent its standard error to `/dev/null`.
- **Fix.** A mount [retains](../write-fence.md#retention) the write. A write that is refused, also for lack of space, is logged with its path, fails the next
  `fsync` of the file unless a `close` has returned the error (that of a shell's `dup2` is discarded too), and makes the mount exit with 1. A background mount copies its standard error to syslog.
- **Test.** `WriteFenceTest.WritesOutlastTheirTimeoutWhileCallsFail`, `ErrorOutlastsTheHandlesOfItsFile`; `test_faults_fenced_writes.py`;
  `test_faults_write_errors.py::test_sync_reports_the_error_that_a_redirection_has_discarded`.
- **Related.** A second tester model found that a stopped mount with a lock and a buffered write waited for two timeouts. Its unlock now shares that of the write
  (`WriteFenceTest.ClientWithALockAndAWriteEndsAfterOneTimeout`). An exit with a locked, mapped file waited for a timeout at each such descriptor. Now only
  its unlock waits, in the background (`OpenFileTableTest.ExitWithLockedSharedMemoryDoesNotWaitForOtherFiles`).
- **Cost.** The writes to an unavailable shard occupy the write buffer until it returns.
