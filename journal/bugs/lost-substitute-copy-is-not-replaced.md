# Nothing replaces a lost substitute copy while a holder is full

Status: fixed

A tester model read this in the code. A holder can be full for any time. If two were, the loss of three disks, each long after the other, destroyed the new files,
although both metadata members had space again.

**Cause.** Only an upload created a substitute copy.

**Fix.** After each failed attempt to fetch its blobs, a full holder asks its peers which of them they have. It has metadata members fetch those with fewer than three copies.

**Test.** `BlobCopiesTest.LostSubstituteCopiesAreReplacedWhileTheHoldersAreFull`.

**Cost.** While a holder is full, each peer looks up the names of its missing blobs, during at most a tenth of the time.

**Remaining.** Nothing knows which blobs a holder lacks while it is down. It counts as a failed server, so the loss of a substitute and of both other holders exceeds the two that five voters tolerate.
