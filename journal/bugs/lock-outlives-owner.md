# A lock outlived its killed process, or a close that timed out

Status: fixed

- **Found by** three tester models.
- **Symptom.** Other clients got `EAGAIN` for as long as any handle of the file was open in that client.
- **Cause.** The unlock was canceled with its request, or given up after a timeout, while renewals kept the lock.
- **Fix.** Unlocks run in the background until they succeed. A close starts those of all its owners before it waits for the first.
- **Test.** `test_record_lock_ends_with_a_worker_that_is_killed_during_an_outage`; `UnlockThatTimedOutIsRepeated`;
  `LockRaceTest.CloseThatTimedOutReleasesTheLocksOfAllOwners`.
- **Cost.** None.
