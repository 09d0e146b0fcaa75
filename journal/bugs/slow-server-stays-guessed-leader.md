# Each client and server waits 200 ms for each shard that a slow server has given up

Status: fixed

- **Found by:** a model, in the [check of the promises](../final-promise-check.md).
- **Symptom:** two of nine servers are stopped for 450 of every 500 ms, under 400 operations per second. They lead no shard after 10 s, but the p99 of the
  next 19 s was 166 and 92 ms in two runs, against 34 and 19 ms before the fault. The target is 1.5 times the healthy p99. No call failed.
- **Cause:** `LeaderTracker` keeps one guess for each shard. A request to the former leader gets its redirect only when that server runs, or is interrupted by the probes that start after 200 ms.
  What it learns about one shard changes no other guess, so each pair of a router and a shard pays once. In 16 s of the second run, the servers' routers counted 48 such interruptions
  (`routing.request_interrupted_by_new_leader`) beside 6,400 operations. After the silent loss of two servers, 200 ms was also the p99 of several later seconds.
- **Fix:** the routers of a process share one list of slow servers, from the peers' reports and from interrupted requests. A guess that names such a server is first checked at
  another member ([slow-servers.md](../slow-servers.md#starved-servers)).
- **Cost:** one more round trip for each such guess, unless that member is the successor.
- **Test:** `SeveralShardsTest.ClientWaitsOnceForAllShardsOfASilentServer`, `StarvedServerTest`.
