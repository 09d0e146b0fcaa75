# A leader without blobs waits 20 s for a paused holder

Status: fixed

A tester model read this in the code. In a simulation, a metadata member that led waited for the bulk timeout of a holder that had just paused.

**Cause.** Only the fetches of a follower were canceled early.

**Fix.** A leader cancels a fetch once that peer has stopped answering its heartbeats, and asks the next one.

**Test.** `MetadataMemberTest.LeaderWithoutBlobsDoesNotWaitForAPausedHolder`.

**Cost.** None.
