hlfs_add_test(daemon hlfs_daemon)
