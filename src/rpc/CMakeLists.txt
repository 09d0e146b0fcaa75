hlfs_add_library(rpc hlfs_runtime protobuf::libprotobuf)
