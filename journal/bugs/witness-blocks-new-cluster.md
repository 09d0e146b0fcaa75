# An old witness file blocks a new cluster with the same keys

Status: fixed

**Found by** a tester model.

**Effect.** `cluster create` timed out on a machine that had been the first server of a grown cluster.

**Cause.** The witness file named only the keys and the server id.

**Fix.** It also has the creation id, and applies only to that cluster.

**Test.** `test_membership_commands.py::test_witness_of_an_earlier_cluster_does_not_block_a_creation`.

**Cost.** None.
