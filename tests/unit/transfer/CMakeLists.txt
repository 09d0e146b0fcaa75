hlfs_add_test(transfer hlfs_transfer)
