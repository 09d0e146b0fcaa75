# A server that restarts repeatedly prevents the replacement of a dead one

Status: fixed

**Found by** a tester model. The fix of [another bug](maintenance-end-replaces-server.md) introduced it.

**Effect.** One of six servers was dead, and another was down for 2 s every 15 s. The dead one was not replaced, so its shards
kept two copies.

**Cause.** Each suspension of replacements, however short, restarted the replacement timeout.

**Fix.** A suspension pauses the timeout.

**Test.** `test_server_replacement.py::test_dead_server_is_replaced_although_another_one_restarts`.

**Cost.** A server that was down before a suspension has only the rest of its timeout afterwards.
