hlfs_add_library(production hlfs_storage rocksdb ssl crypto)
