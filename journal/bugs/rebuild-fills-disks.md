# A rebuild ignored free space
Status: fixed

A tester model lost one server of a nearly full cluster. Its replicas filled other disks, and writes failed.

**Fix.** `SpaceBudget` places a replica only where it fits with a margin (`replica-placement.md`).

**Test.** `test_rebuild_on_nearly_full_servers_waits_for_space_and_fails_no_write`. **Cost.** Such a shard keeps two replicas, with `REBUILD_BLOCKED`.
If only a domain that has a replica already has the space, two [share it for a time](shared-domain-persists.md).
