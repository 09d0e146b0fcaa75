# One lost blob blocks the replacement of a dead server

Status: fixed

A tester model damaged one blob on both remaining holders. The new holder stopped at 7,947 of 12,001 blobs, and `rebalance wait` never finished.

**Cause.** A blob counted as lost only if every peer had answered. That included the dead member, which stayed until its successor had all blobs.

**Fix.** A member that the map records as failed need not answer if another one has a corrupt copy, or lacks a file although it had all blobs. Otherwise the blob is probably only on the servers that are
down, so the new holder defers it, copies the others, and the move stays open with `REPLICA_BLOCKED`. A failed server that returns sends the lost blob.

**Test.** `BlobCopiesTest.LostBlobDoesNotBlockTheReplacementOfADeadServer` and `BlobThatOnlyAFailedServerMayHaveBlocksOnlyTheEndOfTheMove`;
`test_blob_copies.py::test_dead_server_is_removed_although_a_blob_has_no_file_left`.

**Cost.** None measured.
