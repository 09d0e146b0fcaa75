hlfs_add_test(raft hlfs_raft)
