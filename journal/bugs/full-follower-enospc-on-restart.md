# With one full disk, a restart of another server failed writes
Status: fixed

A tester model restarted one server beside a full one. Writes failed with `ENOSPC` at once.

**Cause.** The stopped server is excluded, and one full disk of two voters ruled out their majority.

**Fix.** Excluded members count as having space, so the error is temporary and the client repeats the write.

**Test.** `FailingDiskTest.FullFollowerBesideAnExcludedOneIsNoLackOfSpace`. **Cost.** If that server stays down, such a write [fails after 4 minutes or at its timeout](upload-waits-beside-full-follower.md) instead of at once.
