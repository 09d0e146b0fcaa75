hlfs_add_test(cluster hlfs_cluster)
