hlfs_add_test(layout hlfs_layout)
