# `cluster create` in place of `cluster join` forms a second cluster

Status: fixed

**Found by** a tester model.

**Effect.** New clients then picked one of two file systems at random.

**Cause.** The command asked only the new servers for a map.

**Fix.** It fails if another address of the configuration file has a replica with a leader.

**Test.** `test_membership_commands.py::test_creation_beside_a_running_cluster_is_refused`.

**Cost.** A silent address delays a creation by 2 s.
