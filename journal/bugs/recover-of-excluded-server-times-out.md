# `cluster recover` of an excluded server times out beside an empty voter

Status: fixed

**Found by** a tester model. The rule that a restarted voter waits for a third log beside an empty voter introduced it.

**Effect.** Server 2 is down and excluded, server 1 loses its disk, and server 0 restarts. No shard serves, and
`hlfs cluster recover 2 --accept-data-loss` times out. Nothing is lost. The start of server 2, or `cluster recover 1`, ends the outage.

**Cause.** `RaftNode::list_empty_majority` returns only the empty voter, and `force_recovery` requires that one in `lost_servers`.

**Fix.** `force_recovery` also ends that wait if the excluded member, whose log it awaits, is named.

**Test.** `test_server_replacement.py::test_recovery_without_the_excluded_server_unblocks_its_shards`.

**Cost.** None known.
