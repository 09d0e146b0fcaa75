hlfs_add_library(production hlfs_runtime rocksdb ssl crypto)
