# The first version of the counted copies blocked writes, deletions and removals

Status: fixed

A tester model found four regressions of the [counted copies](../counted-copies.md) on real processes, before any release had them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With three voters, writes failed with `ENOSPC` beside one full holder and one full leaving member | That member stayed as a fourth voter, so an upload needed three copies | A group that is planned with three voters needs two | `BlobCopiesTest.FullMemberThatLeavesBesideAFullHolderFailsNoWrite` |
| A former member kept the blobs of deleted files while one holder was down | One missing answer ended the attempt | It acts on the other answers | `BlobCopiesTest.FormerMemberDeletesUnreferencedBlobsWhileAHolderIsDown` |
| `server remove` never ended beside a blob directory that could not be listed | The removal waited for an attempt without any error | The attempt continues with the next directory, and only blobs that the group may need delay the removal | `test_blob_copies.py::test_removal_ends_beside_a_blob_directory_that_cannot_be_listed` |
| A change of weights showed `LAST_BLOB_COPY`, and one stop then `CONTENT_UNAVAILABLE` | The status ignored the holders that had become metadata members | It counts them while they have files and their successors are new | `BlobCopiesTest.StatusCountsTheFormerHoldersDuringAChangeOfRoles` |

**Cost.** While a holder is down, a former member repeats its listing during up to a fifth of the time, or once per minute.
