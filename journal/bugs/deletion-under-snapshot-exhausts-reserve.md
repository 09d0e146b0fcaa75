# The deletion of a snapshot's small files on full disks stops the cluster

Status: fixed in part

**Found by** a tester model.

**Symptom.** Disks of 500 MiB are full, with 20,000 files of 16,000 bytes and a snapshot. After `rm -r`, servers exit with RocksDB's `No space left on device`,
and `snapshot delete` fails or frees nothing. One server was stuck in 3 of 3 runs, three with default shards in 1 of 3.

**Cause.** The reserve assumes that deletions are small. `SavedRows::save_replaced_rows` copies each inline block into the log and a new row.
`Reclaimer::delete_orphan` triggers that without a check of the space, and the flush that would release the log no longer fits. From the code, truncations and
`merge_deleted_layer` do the same.

**Fix.** A full shard copies no content ([the rules](../../docs/internals/snapshots.md#saved-rows)). A deleted or moved file's inode is erased, and its rows stay in place as a residue.
`Residue.queue_order` parks it until the next deletion of a snapshot or until there is space, so no pass reads it meanwhile. A deleted layer loses only the rows that no
snapshot reads. At the last quarter of the reserve, changes of a snapshot's files are refused, because an unlink or a truncation also saves rows.

| Option | Result |
|---|---|
| Leave the orphan in its queue | Not built. Each later snapshot would have it too, so a schedule that creates one before it deletes the oldest would never free it. That also required the fix of [this bug](snapshot-keeps-files-deleted-before-it.md) |
| Copy slowly on a full disk, and flush in between | Not built: the originals' space returns only with a compaction, which needs space itself |
| Never copy, and keep every such file as a residue | Not built: `snapshot_bytes` would omit all small files |
| Postpone while full, and pace while short of space | Chosen. The tester's script ends with 146 of 500 MiB used, and no exit |

**Cost.** `snapshot_bytes` omits postponed residues. An unlink of a snapshot's file can fail with `ENOSPC` at the end of the reserve, where the server used to exit.

**Tests.** `FullDiskSmallFileTest`, and `test_snapshot_space.py::test_full_disk_survives_the_deletion_of_small_files_of_a_snapshot`. `test_file_of_a_snapshot_can_be_deleted_at_the_end_of_the_reserve` has that cost, as an expected failure.
