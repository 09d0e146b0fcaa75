# Killed listers made a directory unlistable

Status: fixed

- **Found by** a tester model, in the new [budget of open listings](../bounded-steps.md). No release has the bug.
- **Symptom.** After about 1,050 killed `ls -U` of a changing directory, another listing of it timed out.
- **Cause.** Their snapshots stay for 5 minutes. Only a large copy made the store write its buffer, so the retry of a small one needed the same memory again.
- **Fix.** Each refusal requests that write.
- **Limit,** by the code: with a full budget, a listing of a directory that changes between that write and each retry still waits for an expiry.
- **Test.** `ListingMemoryTest.ManySmallSnapshotsBlockNoListing`.
