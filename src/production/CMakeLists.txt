hlfs_add_library(production hlfs_storage aio rocksdb ssl crypto)
