# The deletion of a snapshot's small files on full disks stops the cluster

Status: open

**Found by** a tester model.

**Symptom.** Disks of 500 MiB are full, with 20,000 files of 16,000 bytes and a snapshot. After `rm -r`, servers exit with RocksDB's `No space left on device`,
and `snapshot delete` fails or frees nothing. One server was stuck in 3 of 3 runs, three with default shards in 1 of 3.

**Cause.** The reserve assumes that deletions are small. `SavedRows::save_replaced_rows` copies each inline block into the log and a new row.
`Reclaimer::delete_orphan` triggers that without a check of the space, and the flush that would release the log no longer fits. From the code, truncations and
`merge_deleted_layer` do the same.

**Proposed fix.** Postpone reclamations and merges that copy rows while the disk is full, and flush between batches.

**Test.** `test_snapshot_space.py::test_full_disk_survives_the_deletion_of_small_files_of_a_snapshot`. At its size the server keeps running, but the space does
not return.
