hlfs_add_test(storage hlfs_simulator hlfs_disk)
