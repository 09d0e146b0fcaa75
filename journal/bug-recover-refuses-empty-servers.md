# `cluster recover` refuses emptied servers directly after their start

Status: fixed

**Found by** a tester model.

**Effect.** For about 2 s the documented command failed with "server 0 is up, not lost", and the shards stayed blocked.

**Cause.** It accepted a running server only once a peer had reported it as an empty voter, which needs its id.

**Fix.** It also accepts a server that reports no log. A repetition after the recovery is still refused, without effect, like any
other that names a server with logs. The tester's script, which restarts both servers at once, was still refused in its one rerun.
Probably the remaining leader had already sent them entries; that was not checked.

**Test.** `test_former_members.py::test_two_empty_servers_can_be_recovered_directly_after_their_start`. It first waited only
until one shard had no leader. In 3 of 10 runs with injected delays, the survivor still led other groups and sent their logs to the empty
servers. A server that has such a log is still refused until a peer reports it as an empty voter.

**Cost.** None known.
