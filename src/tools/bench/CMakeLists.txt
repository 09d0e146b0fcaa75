hlfs_add_library(bench hlfs_client)
