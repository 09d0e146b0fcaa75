# A failed join to one or two servers cannot be undone

Status: fixed

**Found by** a developer model that read the code.

**Effect.** `hlfs server remove` refused the servers that had never come up, so the cluster stayed unhealthy until others joined.

**Cause.** Every removal had to leave three usable servers.

**Fix.** A server that is still joining can be removed if fewer than three have ever finished their join. A third server finishes its
join even if it is down, because the other two create its shards. The rule of three servers applies from then on.

**Test.** `test_membership_commands.py::test_failed_join_to_fewer_than_three_servers_can_be_undone`.

**Cost.** None known.
