# One unreadable blob kept a shard from gaining copies
Status: fixed

A tester model found it in the code, and the simulator reproduced it: the new members of a group of one never finished their snapshots.

**Cause.** A read error may be transient, so it must not make a blob count as lost. The snapshot therefore waited for it without end.

**Fix.** If every peer has answered, and one of them with a read error, a member leaves the blob to its sweep, as a full one does. It reports
`BLOBS_MISSING`, so the server with the file is not removed. A learner that replaces a member still waits, until the file is readable or deleted.

**Test.** `LastBlobCopyTest`. It also shows that a skipped corrupt blob is reported before any scrub, which the tester had doubted. **Cost.** None.
