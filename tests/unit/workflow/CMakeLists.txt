hlfs_add_test(workflow workflow)
