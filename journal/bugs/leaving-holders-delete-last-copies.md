# Two of three copies are deleted before their successors have the blobs

Status: fixed

A tester model removed two blob holders of a shard with five voters, and restarted them during the copy. Both deleted their replicas.
After the loss of the third holder's disk, 14 to 16 of 16 files gave `EIO` for good. Two outages past the replacement timeout did the same.

**Cause.** Both metadata members were promoted, and voted without blobs. A leaving voter that was down became an excluded learner, which
`should_keep_member` dropped as soon as one voter had all blobs. Only the removal of a running voter had a stricter rule.

**Fix.** One rule covers every leaving member: all blob holders of the placement must have all blobs. Independently of that, a server deletes each
file only after those holders have verified their copies.

**Test.** `BlobCopiesTest.RemovedHoldersThatRestartKeepTheirCopiesUntilTheSuccessorsHaveThem`, and the campaign's `DeletionChecker`.

**Cost.** See [counted copies](../counted-copies.md).
