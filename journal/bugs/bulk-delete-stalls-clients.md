# The removal of a large tree raises the other clients' p99 to seconds
Status: improved; the aim of at most twice the p99 is [missed in three of six runs](../final-figures.md)

- **Found by:** a tester model.
- **Symptom:** one `hlfs rm -r` of a million files raised the p99 of another client's mutations from 3.6 ms to 1,278.
- **Cause:** the client kept 1,024 removals in progress, which the servers executed like any other request. Each other mutation queued behind them.
- **Fix:** servers [admit them as background work](../bulk-removal.md).
- **Test:** `BulkRemovalTest.FewRemovalsPrecedeEachMutationOfAnotherClient`.
