# Servers adopt the map of another cluster and delete their replicas

Status: fixed

**Found by** a tester model.

**Effect.** A machine of an earlier cluster with the same keys booted, or a directory with replicas but no `identity` was joined.
Its map spread to all servers, which then deleted replicas or stopped serving.

**Cause.** The keys were the only identity of a cluster, and the higher map version always won. A missing `identity` counted as an
empty directory.

**Fix.** A random [creation id](../../docs/internals/replication.md#cluster-identity) in the map, on each disk, in the witness file and in each
request. The map leader assigns it, so a creation and an upgrade use the same code, and version 1 stays a function of the server
list.

**Test.** `test_cluster_identity.py`, which also upgrades two copies of the format 1 fixture and restores a backup from before the
upgrade.

**Cost.** 8 bytes per message; speed was not measured. A format 1 directory with a damaged `identity` must be emptied.

**Limits.** Two clusters of format 1 with the same keys and addresses cannot be told apart before their upgrade.
A client whose addresses name two serving clusters uses the one that answers first.
