hlfs_add_library(production hlfs_storage rocksdb uring ssl crypto)
