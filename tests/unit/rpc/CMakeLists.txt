hlfs_add_test(rpc hlfs_rpc hlfs_simulator)
