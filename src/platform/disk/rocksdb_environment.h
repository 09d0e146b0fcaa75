#pragma once

#include <rocksdb/env.h>

namespace hlfs {

// Returns RocksDB's default environment, except that it looks for files with the process's effective privileges.
rocksdb::Env* get_rocksdb_environment();

}  // namespace hlfs
