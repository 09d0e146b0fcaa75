# Files with high descriptors hid a shortage of descriptors
Status: fixed

- **Found by:** a failure of `test_more_clients_than_descriptors_are_served` on a loaded machine, where a server logged `cannot accept: Too many open files`.
- **Symptom:** In that test a server held 255 of 256 descriptors, and 498 of 512 with eight shards, although the budget is seven eighths. A flush could have failed.
- **Cause:** The budget noticed a shortage only by a high descriptor of a new connection. Table files that opened during a burst kept the high descriptors,
  and new connections reused the low ones of evicted connections.
- **Fix:** While descriptors are scarce, the server counts its open descriptors after every `RLIMIT_NOFILE / 64` connections, and evicts the excess.
  The maxima in the same test are then 231 and 464 (one run each, sampled every 2 ms).
- **Failed attempts:** None.
- **Test:** `TlsNetworkTest.DescriptorLimitCountsFilesAboveTheDescriptorsOfTheConnections`.
- **Cost:** 64 calls of `fcntl` for each accepted connection, only while descriptors are scarce.
