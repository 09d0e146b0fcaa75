hlfs_add_test(platform hlfs_disk hlfs_network hlfs_rpc)
