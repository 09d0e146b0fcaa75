# Uploads wait beside two down voters and a failed blob disk

Status: open

**Found by** a developer model, as the limit of [the fix for a full disk](full-voter-beside-two-excluded-fails-uploads.md).

**Symptom.** Two of five voters are down, and the only blob disk of a third has failed or hangs. Uploads wait until one of the three can store blobs again. Nothing is lost.

**Cause.** An upload needs three copies, and two suffice only if the third voter is full.

**No fix was built.** Every commit needs that third voter, and a blob holder writes no entry without its blobs. Accepting two copies would thus stop all changes of the shard instead of only its uploads,
unless the holder also deferred uncommitted blobs after any disk error. Content would then be acknowledged with two copies after three failures, of which five voters tolerate two.

**Test.** `test_two_excluded_voters.py::test_uploads_continue_beside_a_failed_blob_disk`, an expected failure.
