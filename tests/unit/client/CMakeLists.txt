hlfs_add_test(client hlfs_client)
