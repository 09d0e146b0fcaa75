# A shutdown of five servers that exceeds the replacement timeout can block the next start

Status: open

**Found by** a developer model.

**Effect.** One of five servers stays down for the replacement timeout, 300 s by default. The others are then stopped one after the other. If one of the last does not start again,
its shards wait for it or for `hlfs cluster recover`, although four servers are up. Nothing is lost.

**Cause.** Four usable servers cannot hold five voters, so the planner moves each group to three. [Their exclusion](../member-exclusion.md) leaves two voters, and the next start needs both.

**Possible fix.** Keep the failed server as a metadata member while no server can replace it, and move only its blobs. That changes the planner, and was not attempted.

**Workaround.** A server in maintenance is not replaced.

**Test.** `test_shutdown_exclusions.py::test_four_of_five_servers_serve_after_a_shutdown_that_exceeds_the_replacement_timeout`.
