# In an outage, a signal did not end the wait for a lock

Status: fixed

- **Found by** two tester models.
- **Symptom.** `flock --timeout 3` returned after 22 s, when the servers resumed.
- **Cause.** The cancellation was checked only between requests, and each is repeated for the whole operation timeout.
- **Fix.** It is checked every 100 ms and abandons the request. The ranges that the request may have added are released in the
  background. A range that was shared may stay exclusive. An unanswered conversion to a shared lock is not abandoned, because its
  owner would rely on a lock that it may have lost.
- **Test.** `LockRaceTest.CancellationEndsAWaitDuringAnOutage`, `CanceledWaitReleasesItsLateGrantAndKeepsEarlierLocks`.
  `test_signal_handler_ends_a_wait_during_an_outage` covers Python.
- **Cost.** None.
