# `cluster set` ignored the descriptor limit of a server that is down
Status: fixed

- **Found by:** a model that read the code.
- **Symptom:** `--shards-per-server` accepted a count that a stopped server's limit of open files does not allow. That server then refuses
  to start.
- **Cause:** The check used only the statuses that the map group's leader had.
- **Fix:** The cluster map records each server's last reported limit. A server that has been down since before the upgrade from format 1
  has no record.
- **Test:** `OperatorCommandTest.ShardCountIsCheckedAgainstTheLastDescriptorLimitOfAServerThatIsDown`.
- **Cost:** One field per server in the map, and one map version when a limit changes.
