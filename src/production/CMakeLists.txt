hlfs_add_library(production hlfs_storage aio ssl crypto)
hlfs_link_statically(hlfs_production rocksdb "librocksdb.a;bz2;lz4;snappy;z;zstd")
