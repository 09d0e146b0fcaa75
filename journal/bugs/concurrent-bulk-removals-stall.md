# Concurrent bulk removals stalled beside other writers

Status: fixed

- **Found by** a tester model, in the new [admission of removals](../bulk-removal.md). No release has the bug.
- **Symptom.** 24 `hlfs rm -r` of 3,000 files each, beside 300 operations per second, took 72 and 100 s instead of 7, and removed nothing for up to 35 s.
- **Cause.** A removal expires with its client's leases, within 1.75 s. Once the queue was longer, each admitted one had expired, and was sent again.
- **Fix.** A removal waits at most 500 ms for its admission. Its client then reduces its concurrency.
- **Cost.** Each client removes at least about 128 names per second, so many of them together still raise the other clients' latency.
- **Test.** `BulkRemovalTest.ConcurrentRemovalsDoNotExpireInTheQueue`.
