hlfs_add_library(runtime hlfs_common)
