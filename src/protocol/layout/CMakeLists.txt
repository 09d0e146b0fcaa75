hlfs_add_library(layout hlfs_common hlfs_proto xxhash)
