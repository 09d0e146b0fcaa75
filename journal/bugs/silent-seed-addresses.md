# New clients fail beside a silent rack

Status: fixed

**Found by** a tester model.

**Effect.** With one of three racks off, up to a fifth of new clients reported an unreachable cluster.

**Cause.** A client asked consecutive addresses one at a time, for 1 s each, and gave up after 5 s.

**Fix.** After the first failure or 250 ms, it shuffles the addresses. It doubles its concurrent requests every 250 ms, up to 32.
A key counts as wrong once most addresses reject it, or at the timeout.

**Test.** `test_server_addresses.py::test_one_answering_address_among_silent_ones_is_enough`.

**Cost.** A client whose first server is slow opens further connections.
