hlfs_add_library(fsck hlfs_layout hlfs_rpc hlfs_storage xxhash)
