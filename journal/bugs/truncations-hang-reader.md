# A read and an `ftruncate` hung when another mount shortened the file
Status: fixed

- **Found by:** a tester model, in 17 of 1,253 rounds with truncations on two mounts.
- **Cause:** a short `READ` waited for an update of the size to confirm the local truncation. That update and the truncation both waited
  for the page of the `READ`.
- **Fix:** the `READ` takes the reply as applied after 2 s, as the update would. It can then [fail](read-interrupted-by-truncation.md),
  which releases the page.
- **Test:** `OpenFileTableTest.ShortReadEndsWhileATruncationAndAnUpdateAreBlocked`.
- **Cost:** those calls still [stall for 2 s](truncation-stalls-resize.md).
