hlfs_add_library(rpc hlfs_runtime)
hlfs_link_statically(hlfs_rpc protobuf::libprotobuf libprotobuf.a)
