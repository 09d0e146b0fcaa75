# Renewals of ancestors' leases far exceed a client's calls

Status: open

**Found by** a tester model.

**Symptom.** At one `stat` per second, a `stat` costs 11 requests. With 3,000 clients, the shard of a shared ancestor gets 5,700 renewals per second.

**Cause.** Each client renews the lease of each recently used ancestor twice per second, in a request of its own.

**Proposed fix.** Renew all leases of a shard in one request, and only while the calls save more requests than the renewals cost.

**Test.** `test_operation_costs.py::test_rare_stats_cause_few_renewals_of_ancestors`.
