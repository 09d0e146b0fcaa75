# The end of a maintenance replaces a server that is starting

Status: fixed

**Found by** a tester model.

**Effect.** The server was marked failed at once, as were the last servers of a returning rack.

**Cause.** Its downtime included the maintenance, or the suspension of replacements.

**Fix.** The replacement timeout starts when the maintenance ends, and pauses during a suspension.

**Test.** `test_membership_commands.py::test_replacement_timeout_starts_at_the_end_of_the_maintenance`.

**Cost.** After a suspension, a lost server is replaced up to one timeout later.
