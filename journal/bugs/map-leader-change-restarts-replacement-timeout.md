# Each new map leader restarts the replacement timeout

Status: fixed

**Found by** a tester model.

**Effect.** While the map leader restarted more often than the timeout, a dead server was never replaced.

**Cause.** The downtime was only in the leader's memory.

**Fix.** The map records it in steps of 1/16 of the timeout, and of at least 2 s. A new leader continues from there unless the server
answers. A start time instead would depend on wall clocks, and would count suspensions.

**Test.** `test_server_replacement.py::test_dead_server_is_replaced_although_the_map_leader_restarts`.

**Cost.** Up to 16 further map versions for each server that is down. A change of the leader loses up to one step, 19 s by default.
