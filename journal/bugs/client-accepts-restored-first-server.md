# A new client uses a restored first server although it can reach the cluster

Status: fixed

**Found by** a developer model, as a part of [the restored first machine](restored-witness-serves-alone.md).

**Effect.** The first server was removed and then restored to its time as the only one. Clients that listed it beside current servers
got old data whenever they asked it first.

**Cause.** The first map from a server with a leader ended the search.

**Fix.** If that map has one or two servers, the client also asks each of its addresses that the map lacks, and takes the newest map.

**Test.** `test_former_members.py::test_client_with_further_addresses_ignores_a_restored_first_machine`.

**Cost.** A client of one or two servers connects 1 s later if its configuration has a further address that is silent.
