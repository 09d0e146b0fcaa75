# A shutdown of five servers that exceeds the replacement timeout can block the next start

Status: open

**Found by** a developer model.

**Effect.** One of five servers stays down for the replacement timeout, 300 s by default. The others are then stopped one after the other. If one of the last does not start again,
its shards wait for it or for `hlfs cluster recover`, although four servers are up. Nothing is lost.

**Cause.** Four usable servers cannot hold five voters, so the planner moves each group to three. [Their exclusion](../member-exclusion.md) leaves two voters, and the next start needs both.

**No fix was built.** These were rejected from reading the planner:

| Option | Result |
|---|---|
| Keep the failed server as a metadata member, and move only its blobs | A group with a failed host counts as rebuilding, which suspends all moves for balance. The ends of moves and removals would need a new rule too |
| Replace no server of five | Its blobs keep two copies for as long as it is down |
| Keep four voters | After a restart of all, a quorum needs all four, or three that are confirmed. The exclusion of four voters also shrinks the group to two |

**Workaround.** A server in maintenance is not replaced.

**Test.** `test_shutdown_exclusions.py::test_four_of_five_servers_serve_after_a_shutdown_that_exceeds_the_replacement_timeout`.
