# One lost blob blocks the replacement of a dead server

Status: open

**Found by** a tester model.

**Symptom.** A dead blob holder is removed while one blob is damaged on both other holders. The new holder stops at 7,947 of 12,001 blobs, and `rebalance wait`
does not finish. `REPLICA_BLOCKED` names a blob id, but no path or remedy.

**Cause.** `ReplicaBlobs::fetch_blob` skips a blob only if all peers have answered, the dead member included. `should_keep_member` keeps that member until its
successor has all blobs. `SnapshotDownload::prefetch_blobs` never passes the failing chunk.

**Proposed fix.** Do not await members that the map marks as failed. Defer an unavailable blob, and continue with the others.

**Test.** `test_replacement_beside_lost_blob.py::test_lost_blob_does_not_block_the_removal_of_a_dead_server`.
