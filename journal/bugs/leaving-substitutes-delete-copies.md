# Leaving substitutes delete the copies of full blob holders

Status: fixed

A tester model filled two blob holders of a shard, so that its metadata members stored the new blobs. A growth replaced those members, and each deleted
its replica after a restart. The loss of one disk then destroyed 21 or 22 of 24 files. With one full holder, `server remove` left two copies without any restart.

**Cause.** A move did not wait for full holders, because they may need the space that moves free.

**Fix.** A leaving member stays while a full holder lacks blobs, and the status reports `REBUILD_BLOCKED`. It deletes the blobs that all holders have, so two full
servers do not wait for each other. A promoted member that fills up is replaced like a full learner, and the planner no longer takes a leaving metadata member for a server that has the blobs.

**Test.** `test_blob_copies.py::test_substitutes_of_full_holders_keep_their_copies_when_they_leave_and_restart`; in `BlobCopiesTest`,
`LeavingSubstitutesThatRestartKeepTheCopiesOfFullHolders`, `LeavingHolderKeepsOnlyTheBlobsThatAFullHolderLacks` and `PromotedMemberThatFillsUpIsReplaced`.

**Cost.** A removal or a change of the voters does not finish while a blob holder of one of its shards is full and lacks blobs.
