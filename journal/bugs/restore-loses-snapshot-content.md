# `cluster restore` silently loses files of an older snapshot

Status: fixed

Found by a tester model. A rebalance ran between the copies of a rolling backup. The command succeeded, 54 of 100 files of a snapshot from before the backup gave `ESTALE`,
and fsck was clean. The backup had the bytes of all of them.

**Cause.** The source's copy had replaced a retained blob by a forward, and the destination's copy predated the target. fsck emitted no fact for a forward, so the repair saw none.

**Fix.** fsck matches each forward with its target, and the repair imports the blob from any replica, or lists the file and needs consent. The same kind had five more members:

| Case | Now |
|---|---|
| The target exists, but for other snapshots, and would be deleted with those | Counts as missing |
| A lost blob has an equal one only among another shard's retained blobs | Those rows, and their forwards, are origins too |
| A lost blob belongs to a retained copy or an orphan, which has no name, but a snapshot reads it | Is listed |
| The only bytes are the file of a blob that the source's log has deleted, and its next flush removes that | A restored or frozen replica removes no file unless space is short |
| A shard continues from before a snapshot | The command prints it, and fsck reports it. It needs no consent: the snapshot is from between the copies, or a lost log has needed consent |

**Options.** Recreating the target's row was not built: that shard can be absent from the restored map, or have the blob's id in a live block. Returning the blob to the source under its
former id would race with the removal of its files. So the source stores it under a new id, forwards to itself, and queues the relocation again.

**Test.** `LostForwardTest`, `RestoredContentTest.SnapshotFromBetweenTheCopiesIsReported` and `.FilesOfDeletedBlobsStayUntilTheRebuild`, and `RowCheckerTest.ForwardOfASnapshotNeedsATargetForThatSnapshot`.

**Cost.** fsck sorts one or two more records for each retained blob. After an accepted loss it fails until the snapshot is deleted.
