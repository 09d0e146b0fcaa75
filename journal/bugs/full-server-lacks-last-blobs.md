# The server that filled up first kept lacking the last acknowledged blobs
Status: fixed

`test_cluster_without_inodes_refuses_writes_but_restarts_reads_and_deletes` failed now and then in CI: `BLOBS_MISSING` stayed for one blob.

**Causes.** A follower that appends an entry may use a quarter of the reserve for its blobs, but the sweep, which gets them after a snapshot or a deferral,
used none. And of 200 reserved inodes, a restart and two flushes of 25 replicas took about 95, more than that quarter.

**Fix.** The sweep uses the same quarter. A small file system reserves a third of its inodes, up to 1,024.

**Tests.** `FailingDiskTest.RebuiltFollowerStoresItsLastBlobsWithinTheReserve`, and the test above. A copy of it with five inodes fewer on one
server and a pause after the restart failed in one of two runs before the fix, and in none of three after it.

**Cost.** A file system with fewer than 10,240 inodes holds up to 717 fewer blobs.
