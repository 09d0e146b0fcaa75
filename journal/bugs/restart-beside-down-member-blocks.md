# A restart while another member is down blocks their shards

Status: fixed

**Found by** a tester model.

**Effect.** The shards did not serve until an operator accepted data loss.

**Cause.** A restarted replica waits for every voter.

**Fix.** The leader excludes a member that is down from the votes. See [member-exclusion.md](../member-exclusion.md).

**Test.** `test_restarts.py::test_servers_restart_while_another_is_down`.

**Cost.** An excluded member [cannot replace a voter](excluded-member-gives-no-majority.md) until it has caught up.
