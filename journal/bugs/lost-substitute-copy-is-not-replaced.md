# Nothing replaces a lost substitute copy while a holder is full

Status: fixed in part

A tester model read this in the code. A holder can be full for any time. If two were, the loss of three disks, each long after the other, destroyed the new files,
although both metadata members had space again.

**Cause.** Only an upload created a substitute copy.

**Fix.** After each failed attempt to fetch its blobs, a full holder asks its peers which of them they have. It has metadata members fetch those with fewer than three copies.

That test had one seed, and failed with 10 of 40 others. A holder without space for its log waits for a snapshot, and refused the question, which counted as a possible copy. It now answers.

**Test.** `FullHolderCopiesTest.LostSubstituteCopiesAreReplacedWhileTheHoldersAreFull`, with 15 seeds. It now waits for the substitutes' retry delay before it requires exactly three copies; 3 of 165 seeds still had five without that wait.

**Cost.** While a holder is full, each peer looks up the names of its missing blobs, during at most a tenth of the time.

**Remaining.** Nothing knows which blobs a holder lacks while it is down. It counts as a failed server, so the loss of a substitute and of both other holders exceeds the two that five voters tolerate.
Nor does a full holder know its missing blobs while it lacks the log's entries. If all full holders do, the blobs keep two copies, the status reports `REPLICA_BLOCKED`, and the test skips that seed (24 of 165).
The leader could ask about all blobs of the shard instead; that was not built.
