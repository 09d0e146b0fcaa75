# `rebalance wait` returns before the moves to a failed server that has returned

Status: fixed

**Found by** a tester model.

**Effect.** Right after the start of a `failed` server, the wait succeeded. A new layout epoch began later, and `fsck` found
misplaced files.

**Cause.** The map leader clears `is_failed` only at a later poll, and the wait used the epoch before that.

**Fix.** The command first waits until no server that answers and has a blob disk is marked as failed.

**Test.** `test_server_replacement.py::test_rebalance_wait_covers_the_return_of_a_failed_server`.

**Cost.** The wait does not end while such a server answers the command but no map leader reaches it.
