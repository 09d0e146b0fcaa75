# Connections took RocksDB's descriptors
Status: fixed

A tester model opened more connections than the server had descriptors. A flush failed, and the server exited.

**Fix.** A server closes its idlest client connections; `resource-exhaustion.md` has the alternatives.

**Test.** `test_more_clients_than_descriptors_are_served`. **Cost.** Those clients reconnect.
