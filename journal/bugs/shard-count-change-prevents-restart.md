# Servers could not restart after an accepted change of the shard count
Status: fixed

A tester model raised the shards per server from 8 to 24 on servers with 1,024 descriptors. The command succeeded, and each server refused its next start.

**Cause.** Only the start, the creation and the adoption checked the limit of open files.

**Fix.** A server reports its limit in its status, and the map's leader refuses a shard count that exceeds a reported limit.

**Test.** `test_low_descriptor_limit.py::test_shard_count_that_would_prevent_a_restart_is_refused`.

**Cost.** One optional field of `ServerStatus`. A server whose status the map's leader lacks (it is down, or the leader is new) is not checked. Its start names the limit that it needs.
