# The test of a lost server's drain depended on its seed

Status: fixed

`ShardOfALostServerDrainsOnlyAfterItsRebuild` failed with 1 of 40 seeds. It took the removal of the lost server from the configuration as the end of the rebuild.
The same condition permits that removal and the first move, and the leader proposes the removal only at its next tick. So the product was right.

The test now reads the disks: at the first move of each of the two shards, all three holders must have every blob that the lost server had.
