# `ok-to-stop` approves a stop beside a full server

Status: fixed

**Found by** a tester model.

**Effect.** Writes failed with `ENOSPC` after the approved stop.

**Cause.** A full voter counted toward the remaining majority.

**Fix.** It no longer counts.

**Test.** `test_membership_commands.py::test_stop_beside_a_full_server_is_not_approved`.

**Cost.** On a full cluster, no stop is approved.
