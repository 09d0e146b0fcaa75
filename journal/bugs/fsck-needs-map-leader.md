# `fsck --verify-content` needed a leader of the map group
Status: fixed

- **Found by:** a model that read the code. The simulator reproduced it.
- **Symptom:** All shards served, but the command verified nothing and failed with "shard 65535 has no leader".
- **Cause:** The verification of the map group's rows shared the code that finds a shard's leader.
- **Fix:** It verifies the replicas that answer, and counts the others as unanswered.
- **Test:** `DegradedServerTest.ContentIsVerifiedWithoutALeaderOfTheMapGroup`.
- **Cost:** None.
