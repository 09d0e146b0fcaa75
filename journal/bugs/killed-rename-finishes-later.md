# A rename that a server had begun finished after its killed caller had ended

Status: fixed

- **Found by** the developer model of the fix for [late writes](killed-job-late-writes.md), by reading the code.
- **Symptom.** In the simulator, a directory rename waited for the lease of an unreachable client. The target appeared after the
  request had expired, which is when a killed caller ends.
- **Cause.** The server checked the expiry only when the request arrived.
- **Fix.** A link, unlink, rmdir or rename checks it again before its decision, and aborts. A live client repeats the request with
  twice the lifetime.
- **Test.** `RequestExpiryTest.AbandonedRenameExpiresWhileTheServerWaitsForALease`.
- **Cost.** A name change that takes more than 2 s runs again. Speed was not measured.
- **Not covered.** If a prepare arrives after the expiry and the coordinator fails before it has logged the abort, its successor
  commits. That case follows from the code and has not been reproduced.
