hlfs_add_library(shard hlfs_routing)
