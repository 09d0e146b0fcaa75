# Servers without a usable blob directory could join
Status: fixed

A tester model joined removed machines whose blob directories still named their former ids. Writes to their shards failed for good, under a healthy status.

**Cause.** Neither the commands nor the health check looked at the blob directories, and a server accepts any until it has an id.

**Fix.** `cluster create` and `cluster join` refuse a server unless one of its blob directories is available for its future id. A member without any is
`REPLICA_BLOCKED`, and counts for `REPLACEMENT_SUSPENDED`.

**Test.** `test_join_refuses_a_machine_with_the_blob_directory_of_its_former_id`. **Cost.** One field of the status.
