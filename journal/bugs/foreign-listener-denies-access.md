# Another cluster's server at a member's address causes EACCES

Status: fixed

**Found by** a tester model.

**Effect.** Reads failed with `EACCES` although every shard had a majority.

**Cause.** The rejected handshake of one peer counted as the permanent answer of the shard.

**Fix.** A process that has a creation id knows that its key is valid, and treats such a peer as unreachable.

**Test.** `test_cluster_identity.py::test_server_with_other_keys_at_a_member_address_counts_as_down`.

**Cost.** A running client whose whole cluster gets other keys times out instead of failing at once.
