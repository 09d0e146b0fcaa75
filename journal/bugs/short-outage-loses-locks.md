# An outage below 10 s lost locks and open unlinked files

Status: fixed

- **Found by** a tester model.
- **Symptom.** After 8.6 s without packets, other mounts had taken 25 of 40 locks, and 6 of 40 unlinked files gave `ESTALE`.
- **Cause.** The home counted the promised 10 s from the last renewal, which is up to 2 s old when an outage begins, and allowed
  no time for the reconnection.
- **Fix.** The home adds both: a handle lasts 15 s after its renewal. A connection without acknowledgments is replaced after 10 s,
  so the next renewal is sent about 12 s after the last one at the latest.
- **Test.** `LockExpiryTest.OutageBelowTheTimeoutLosesNoLock`.
- **Cost.** The locks of a dead client last 5 s longer, and the space of an unlinked file returns after 15 to 30 s, not 10 to 20.
