# A lookup that times out fails with `EIO`
Status: fixed

- **Found by:** a model, in the simulator.
- **Symptom:** After a partition, a read-only call reported an unknown outcome. So did a create or a rename whose lookup timed
  out. The docs promise `EHOSTUNREACH` for a call without an effect.
- **Cause:** The router reported `kOutcomeUnknown` for every request that had been sent.
- **Fix:** A client's idempotent requests end with `kUnreachable`.
- **Test:** `PartialEffectTest.UnansweredLookupHasNoEffect`.
- **Cost:** None.
