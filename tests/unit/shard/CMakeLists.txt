hlfs_add_test(shard hlfs_shard hlfs_simulator)
