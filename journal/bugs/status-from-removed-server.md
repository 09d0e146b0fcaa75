# The status from a removed server calls a healthy cluster unavailable

Status: fixed

**Found by** a tester model.

**Effect.** With a removed server in `admin.conf`, some runs of `hlfs status` described its old map and advised emptying good
disks.

**Cause.** The status of a server with an unexpected id was discarded together with its newer map version. Listed addresses
outside the old map were never asked.

**Fix.** The administrator and the servers fetch the newer map before they compare ids. A map whose group has no leader is also
compared with those of the other listed addresses.

**Test.** `test_former_members.py::test_status_from_a_removed_server_describes_the_current_cluster`.

**Cost.** While the map group has no leader, a silent listed address adds up to 2 s to a status.
