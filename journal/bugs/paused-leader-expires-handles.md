# A paused leader expired the locks and open files of running clients

Status: fixed

- **Symptom.** A leader paused for 20 s beside a dead member. It then gave away locks and deleted open unlinked files.
- **Cause.** No other leader could be elected, so the term and its `HandleTable` outlasted the pause, which counted against the clients.
- **Fix.** `Leadership::get_availability_start()` restarts after 1.2 s without contact to a majority. No handle expires within its timeout of that time, as after an election.
- **Rejected.** Subtracting the pause: clients also need time to reconnect. Ending the term: a request that arrives before the next tick could still take a lock.
- **Other timers**, from reading the code. A pause can also expire listings, staged rows of moves and client records. These end in a restart of the operation, or in
  `kSnapshotExpired` or `kOutcomeUnknown`, and lose nothing. They are unchanged.
- **Test.** `PausedLeaderExpiryTest`.
