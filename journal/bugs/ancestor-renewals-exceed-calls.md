# Renewals of ancestors' leases far exceed a client's calls

Status: open for the first seconds below a path

**Found by** a tester model.

**Symptom.** At one `stat` per second, a `stat` costs 11 requests. With 3,000 clients, the shard of a shared ancestor gets 5,700 renewals per second.

**Cause.** Each client renewed the lease of each recently used ancestor twice per second, in a request of its own to that directory's home.

**Fix.** One request to one of 16 shards renews all leases of a client's [stable directories](../stable-directories.md).

**What remains.** A directory is stable only from its third renewal on. Six calls of a new client, a second apart, still send 55 requests.
In the first 8 s of 200 clients at 6.7 calls per second, a `stat` costs 2.0 requests, and the busiest of 24 servers gets 2.9 times the median (one run).

**Tests.** `StableDirectoryTest.OneRequestRenewsAllLeases`. `test_operation_costs.py::test_rare_stats_cause_few_renewals_of_ancestors` shows the remainder.
