# A leader that was paused with the client confirms its outdated lease
Status: fixed

- **Found by:** a tester model.
- **Symptom:** a mount and one of five servers paused for 4 s with stopped clocks, as two virtual machines of one host do. Afterwards the mount
  unlinked `run/result` in the directory that had been renamed to `archive`, in 18 of 18 rounds.
- **Cause:** the [check of a lease](../stopped-client-clocks.md) accepted three answers of a leader that had not proved its term: a ping, a redirect or
  another retryable refusal, and the reading at which a second witness continues the measurement.
- **Fix:** every reply to a request with a clock limit needs that proof. For a ping, the client asks the followers in parallel, as for a read.
  Other replies say whether they lack it, and then end no measurement. The client records a reply only after its attestation.
- **Limit** (from the timeouts, not observed): a witness still counts if it has kept its term. A lease outlasts a common pause of about 1 s, and the
  followers campaign after 0.9 to 1.2 s, so two clocks that stop together for a time between these can still give an outdated name.
- **Tests:** `StoppedClientClockScenario.DeposedLeaderThatHasStoppedWithTheClientConfirmsNoLease`, `RedirectOfSuchALeaderConfirmsNoLease` and
  `SecondWitnessDoesNotContinueTheMeasurementOfSuchALeader`.
- **Cost:** a check that travels alone also sends a request to one follower, or to two with five voters, in the same round trip.
