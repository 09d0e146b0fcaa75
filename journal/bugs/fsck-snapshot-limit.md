# fsck failed on servers with more than 256 replicas
Status: fixed

A tester model shrank nine servers with 32 shards each to three. fsck then reported that a shard had no leader.

**Cause.** A server limited the snapshots of all checks to 256. **Fix.** It limits the concurrent checks, to 16.

**Test.** `test_fsck_checks_a_server_with_more_than_256_replicas`. **Cost.** None.
