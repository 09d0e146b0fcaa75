# A moved file above 1 GiB is stored twice if it changed after a snapshot

Status: open

**Found by** a tester model.

**Symptom.** Sparse files of 1,000 blocks get an append after a snapshot, and then move in a growth. The old servers keep 69 of the moved 93 MiB. With 200
blocks they keep nothing.

**Cause.** `release_retained_copy` erases 256 rows, and then `put_residue` drops `retained_inode`. For the later batches, `retain_block_blobs` reads a
`data_version` of 0 and keeps the snapshot's older version, so `find_equal_blob` on the new home refuses each blob.

**Proposed fix.** Keep the retained copy's `data_version` in the residue until its last row is erased.

**Test.** `test_snapshot_space.py::test_moved_file_that_grew_after_a_snapshot_is_stored_once`.
