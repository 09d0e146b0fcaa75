hlfs_add_library(disk hlfs_event_loop hlfs_storage aio)
hlfs_link_statically(hlfs_disk rocksdb "librocksdb.a;bz2;lz4;snappy;z;zstd")
