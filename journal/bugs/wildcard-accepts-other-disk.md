# A server on a wildcard address accepts another server's disk

Status: fixed

**Found by** a tester model.

**Effect.** With `listen = 0.0.0.0`, two exchanged disks ran under each other's id.

**Cause.** Without an advertised address, nothing was compared.

**Fix.** Such a server sends a request to its directory's address in the map, and exits if another process answers. Testing
whether that address is local was rejected, because it is not behind a NAT. While nothing answers there, the server keeps running,
but no peer reaches its replicas.

**Test.** `test_server_addresses.py::test_servers_on_a_wildcard_refuse_exchanged_disks`.

**Cost.** One request per start. The exit takes 3 s.
