# A copied data directory without `cluster_map` keeps running at another address

Status: fixed

Found by a tester model. A copy of a server that listened on `0.0.0.0` kept running in 2 of 4 runs.

**Cause.** Only the map had the address of such a server.

**Fix.** The identity takes the address from the first stored map.

**Test.** `test_server_addresses.py::test_directory_of_a_wildcard_server_is_refused_at_another_address`.

**Cost.** One write of `identity`.
