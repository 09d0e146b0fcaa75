hlfs_add_library(routing hlfs_layout hlfs_rpc)
