# A returned server got its shards back without the space for them
Status: fixed

- **Found by:** a model that read the code. The simulator reproduced it.
- **Symptom:** A replaced server returned with a smaller disk. The copy of its shard filled that disk and never finished.
- **Cause:** The planner checked the space of every new member except the shard's own server.
- **Fix:** The shard stays on its other servers until it fits.
- **Test:** `DegradedServerTest.ReturnedServerGetsItsShardOnlyOnceThatFits`.
- **Cost:** The planner runs at each poll meanwhile; not measured.
