#pragma once

#include <rocksdb/env.h>

namespace hlfs {

// Returns RocksDB's default environment, except that it looks for files with the process's effective privileges, and
// that a flush waits up to 30 s for space instead of failing, which would end the process. A compaction can take all
// free space, but only once in 10 s if it fails. A manifest is allocated ahead of its records. The open of a table file
// verifies its properties block.
rocksdb::Env* get_rocksdb_environment();

}  // namespace hlfs
