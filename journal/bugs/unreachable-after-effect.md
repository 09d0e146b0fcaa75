# EHOSTUNREACH followed a change that had taken effect

Status: fixed

- **Found by** three tester models.
- **Symptom.** `fsync` gave `EHOSTUNREACH`, which promises no effect, after 4 MiB were appended. `write_bytes` gave it after it
  had truncated the file.
- **Cause.** A call that consists of several requests returned the error of its last one.
- **Fix.** `mark_partial_effect` turns that error into `EIO` for every buffered write, for an unlock, which continues in the
  background, and for the later steps of a call.
- **Test.** `WriteErrorTest.FlushOfSeveralAppendsFailsAfterOneTimeoutWithAnUnknownOutcome`.
- **Cost.** A buffered write that was never sent also gives `EIO`.
