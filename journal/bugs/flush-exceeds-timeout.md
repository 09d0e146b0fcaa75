# In an outage, fsync waited one timeout for each append

Status: fixed

- **Found by** a tester model.
- **Symptom.** After 12 MiB of appends, `fsync` still waited after 400 s, with a timeout of 300 s.
- **Cause.** Appends and overlapping writes are sent one at a time, and each got its own deadline. A later append could also be
  stored without an earlier one.
- **Fix.** The failure of a write also fails the buffered writes of that file that are not sent yet.
- **Test.** `WriteErrorTest.FlushOfSeveralAppendsFailsAfterOneTimeoutWithAnUnknownOutcome`.
- **Cost.** None.
