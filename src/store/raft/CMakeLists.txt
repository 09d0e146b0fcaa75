hlfs_add_library(raft hlfs_common hlfs_proto)
