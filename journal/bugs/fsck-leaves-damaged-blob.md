# A damaged blob that fsck had found was neither repaired nor reported
Status: fixed

A tester model saw `pending blob_copy`, which "ends by itself", for copies that were not being repaired.

**Cause.** The server forgot the result, so the copy waited for the scrub, which can take days.

**Fix.** The server repairs the copy at once, repeats a repair that fails, and reports `BLOB_DAMAGED` meanwhile. After a restart, and beyond 1,024
blobs of a replica, the copy is left to the scrub.

**Test.** `test_fsck_repairs.py`. **Cost.** One more read of each damaged copy.
