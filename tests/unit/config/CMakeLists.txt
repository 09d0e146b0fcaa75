hlfs_add_test(config hlfs_config)
