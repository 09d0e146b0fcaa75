hlfs_add_test(runtime hlfs_runtime)
