# An idle client that finds none of its servers hangs until it is restarted

Status: fixed

**Found by** a tester model.

**Cause.** A client asked only the addresses that it had read at its start, and the servers of its last map.

**Fix.** While those fail, it rereads its configuration file and resolves its names again; see [name-resolution.md](../name-resolution.md#clients-that-know-only-removed-servers).

**Test.** `test_server_discovery.py::test_idle_client_follows_its_configuration_file`, which fails with `EHOSTUNREACH` on 0.1.0.

**Cost.** None while a server answers.
