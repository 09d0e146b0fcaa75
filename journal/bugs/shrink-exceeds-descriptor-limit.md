# A removal exhausted the descriptors of the remaining servers
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A cluster shrank from 12 to 3 servers with a limit of 512 open files. All three exited, and again at each start.
- **Cause:** A removed server's shards keep their replicas, and the check counted only the shards per server.
- **Fix:** `server remove` and `cluster set` require 64 descriptors for each shard of the cluster, divided by the usable servers. The
  refusal names the limit that is needed.
- **Test:** `OperatorCommandTest.RemovalIsRefusedIfTheOtherServersLackDescriptorsForItsShards`.
- **Cost:** Servers with exactly the minimum limit need a higher one before any removal.
