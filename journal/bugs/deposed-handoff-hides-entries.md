# A deposed leader's handoff made lookups miss existing files

Status: fixed

- **Found by** `RandomDepositionScenario`, after another fix had changed its timing.
- **Symptom.** During a rebalance, a lookup returned `ENOENT` for a name that always existed. Its shard's leader and the client had
  been paused with stopped clocks.
- **Cause.** The deposed leader finished a handoff to its own shard. Its successor had already taken the entries, so the old holders
  returned none. The decision could never commit, but a missing entry added no dependency on it.
- **Fix.** A lookup that finds no entry waits for the latest adoption of buckets to commit, as it did for a copied grant.
- **Test.** `DeposedHandoffScenario.LookupFindsTheEntriesThatTheSuccessorHasAdopted`.
- **Cost.** During a rebalance, such a lookup can wait for one log write. Not measured.
