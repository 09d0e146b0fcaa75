# Writes failed with ENOSPC while replaced table files awaited their deletion
Status: fixed

A reviewing model saw 136 MiB become free after an `ENOSPC` on a disk of 600 MiB, without any deletion. In a repetition, replaced table files took 125 MiB at the time of the error.

**Cause.** Their deletion is paced, to protect the log's syncs, and the free space did not include them.

**Fix.** With less free space than four reserves, they are deleted at once. The output of a running compaction still counts as used.

**Test.** `TableDeletionTest.NearlyFullDiskGetsTheSpaceOfCompactedFilesAtOnce`.

**Cost.** On a nearly full disk that is mounted with `discard`, a deletion can delay a sync; not measured.
