# During a move, fsck reports a blob of a down server as lost

Status: fixed

**Found by** a developer model, through a test that it had moved to a change from five to three voters.

**Symptom.** All blob holders of a moving shard are down. `hlfs fsck` reports `blob_without_majority` "on 0 of 0 replicas", instead of naming the servers to start.

**Cause.** During a move it counted a server that does not answer as a possible copy only if it votes. An excluded or leaving blob holder is a learner.

**Fix.** Every replica that does not answer may have the blob.

**Test.** `test_blob_copies.py::test_status_names_the_last_copy_and_then_the_unavailable_content`.
