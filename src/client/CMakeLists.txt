hlfs_add_library(client hlfs_routing)
