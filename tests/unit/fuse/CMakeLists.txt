hlfs_add_test(fuse hlfs_fuse)
