# Without free inodes, all servers exited
Status: fixed

A tester model wrote blobs until no inode was left. Flushes failed, and no database could be opened again.

**Fix.** Inodes have a reserve, like bytes; `resource-exhaustion.md` has the attempts.

**Test.** `test_cluster_without_inodes_refuses_writes_but_restarts_reads_and_deletes`. **Cost.** A tenth of the inodes, at most 16,384.
