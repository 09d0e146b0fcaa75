# Deleted files freed no space while a writer retried after ENOSPC
Status: fixed

Two tester models found it. With a retry every 4 s, a full cluster still gave `ENOSPC` 80 s after a deletion.
The same leader changes kept the lock of a killed mount for over 60 s; with the fix it was free after 15 to 16 s.

**Cause.** A leader transferred its leadership after every upload that it could not store, also if its followers could not either. Each new leader waits 10 s before it deletes an orphan.

**Fix.** The leader transfers only if a majority has stored the upload without it.

**Test.** `FailingDiskTest.UploadThatFitsNoMajorityKeepsTheLeader`.

**Cost.** The transfer waits for the followers' answers to that upload; not measured.
