# The change of an unused directory waits for an unavailable renewal shard

Status: open for 150 s after a directory's last stable lease

- **Found by** a tester model, in the change that added [stable directories](../stable-directories.md).
- **Symptom.** Two renewal shards lacked a majority. `chmod` and `rename` of 12 directories whose own shards served, and whose leases had expired, waited until those servers returned.
- **Cause.** Only a change erased a directory's `StableDirectory` row. So a directory that a client had used for two seconds depended on that client's renewal shard for ever.
- **Fix.** Every 75 s, a home recalls the directories for which it has issued no stable lease since the previous pass, and erases their rows.
- **Limit.** The dependence lasts for 75 to 150 s after the last stable lease, and a row cannot expire while one of its renewal shards is unavailable. That also delays the shard's later rows.
  A home cannot tell a renewal shard without a majority from one that is cut off and still renews leases, so a timeout would allow outdated names.
- **Test.** `StableDirectoryTest.ChangeOfAnUnusedDirectoryNeedsNoRenewalShard`. `test_mode_change_needs_no_renewal_shard` shows the limit, and is expected to fail.
