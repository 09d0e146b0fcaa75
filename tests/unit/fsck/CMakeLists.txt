hlfs_add_test(fsck hlfs_fsck)
