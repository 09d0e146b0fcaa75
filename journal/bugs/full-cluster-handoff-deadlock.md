# A full cluster never rebalances after a weight change and a join
Status: fixed

- **Found by:** a tester model.
- **Symptom:** No file moved to three empty servers. `REBALANCE_BLOCKED` named an old shard without free space.
- **Cause:** The weight change gave buckets to full shards. A handoff had all destinations in one transaction, so one full shard also
  refused the buckets for the empty ones, and nothing freed space.
- **Fix:** A directory continues without the buckets for the shards that have refused. Those follow once the moves have freed space.
- **Test:** `FullAdopterTest.JoinRelievesAFullClusterAfterAWeightChange`.
- **Cost:** None without a full shard.
