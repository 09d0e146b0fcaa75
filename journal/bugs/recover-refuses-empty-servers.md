# `cluster recover` refuses emptied servers directly after their start

Status: fixed

**Found by** a tester model.

**Effect.** For about 2 s the documented command failed with "server 0 is up, not lost", and the shards stayed blocked.

**Cause.** It accepted a running server only once a peer had reported it as an empty voter, which needs its id.

**Fix.** It also accepts a server that reports no log. A repetition after the recovery is still refused, without effect, like any
other that names a server with logs.

**Second fix.** The first one still refused a server whose replicas were opening, or that had received the log of a group with a
majority. While such a server has a replica without a log, the command now repeats the unchanged check for up to 15 s.
A simulation that varies the command's start showed two more causes. A server that began to listen during the command was refused. The
command also stopped once all shards reported a leader, although the map group was still blocked. It now waits for the map group too,
and for up to 15 s for the named servers' replicas.

**Test.** `test_former_members.py::test_two_empty_servers_can_be_recovered_directly_after_their_start`, `test_early_recovery.py`,
`OperatorCommandTest.RecoverySucceedsAtAnyTimeAfterTheStartOfTwoEmptyServers`.

**Cost.** The refusal of a running server that has a replica without a log takes up to 15 s.
