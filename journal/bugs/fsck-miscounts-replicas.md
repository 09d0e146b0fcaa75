# fsck reports false violations during a move, and success without a replica

Status: fixed

**Found by** a tester model.

**Effect.** While two replicas of a shard were copied, hundreds of blobs were reported as `blob_without_majority`. With a server
down, `--verify-content` succeeded without a remark.

**Cause.** fsck took a move's destinations for the replicas, and counted only those that answered.

**Fix.** It checks leaving members too, and requires a majority of the voters during a move. It reports
`unanswered_replica_count`, and `--verify-content` fails unless that is 0.

**Test.** `test_fsck_replicas.py`.

**Cost.** `--verify-content` needs every member to be up.
