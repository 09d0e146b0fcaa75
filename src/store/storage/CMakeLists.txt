hlfs_add_library(storage hlfs_runtime hlfs_proto xxhash)
