# The status did not name `cluster recover` for restored servers
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Two restored servers beside an empty one wait for the operator. The status showed all three as up, and advised to start
  the members that are down.
- **Cause:** The restored servers give the empty one no id, so it answers no probe and is never reported as an empty voter.
- **Fix:** A server reports that its map is older than its `.last-map` file. If it waits for a server without an id, the status shows
  `SHARD_LOGS_LOST`.
- **Test:** `OperatorCommandTest.StatusNamesTheRecoveryForRestoredServersBesideAnEmptyOne`.
- **Cost:** One field on the wire.
