# A restore of staggered copies with five voters lost blobs

Status: fixed

Found by `HLFS_LOSS_SEED_COUNT=800 cluster_simulation_test --gtest_filter='*RestoreImportsMovedFilesFromOlderCopies'`: of 200 seeds, one timed out in the
rebuild and one left a blob on one of three holders. The first guess was the retry in `lost_found.cc`, which repeated a missing blob as `kConflict`.
That retry is right. Two causes made the blob missing and its error wrong.

## An abandoned log proved a deletion

A peer answered `is_deleted` if it had applied the blob's index and had no row for it. The copy of a metadata member can have a longer log than the continued one,
so it said that of live blobs, also of imported ones. A blob holder then skipped the blob and reported itself complete, and a reader repeated its read.

| Option | Result |
|---|---|
| Compare the responder's applied term with the blob's term | Not built. The abandoned log can also delete an older blob |
| Accept the answer only from the leader, or after an applied entry of the current term | Not built. A new leader without blobs, beside two failed voters, would wait for a follower that waits for that answer |
| **The responder's log must have an entry of the requester's term** | Its applied entries are then in the current leader's log |

## The continued log belonged to a holder without its blobs

A metadata member becomes a blob holder at one index, and fetches its blobs afterwards. A copy from that interval outranked the older copies of complete holders.

| Option | Result |
|---|---|
| Fetch from every older copy | Not built. In the failing seed, one of the two blobs was in no copy |
| Compare each copy's rows with its files before the plan | Not built. That lists millions of files on each server, while all are suspended |
| **List the new holders in the configuration** | One more log entry for each change of roles |

The plan also gave its voter the role that the newest map had for it. If that was a metadata member, a repeated command selected another, older log.

With both changes, 600 of 600 seeds pass.

## Limit

A full holder defers blobs without a record in the log. If its copy is the newest and no other has those blobs, their files fail with `EIO`, and fsck lists them.

Tests: `AbandonedLogOfMetadataMemberProvesNoDeletion`, `NewerCopyOfNewBlobHolderDoesNotReferenceMissingBlobs`.
