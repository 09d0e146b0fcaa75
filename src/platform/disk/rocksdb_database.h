#pragma once

#include <filesystem>
#include <memory>

#include "common/result.h"
#include "storage/file_system.h"

namespace hlfs {

// Opens a RocksDB instance in the existing `directory`, like FileSystem::open_database(). All instances of the process
// share one block cache and one memtable budget.
//
// A read cannot return an error. On corruption, the database creates the file CORRUPT in `directory` and ends the
// process with status 1; this function then fails with kCorruption. A failed background write ends the process too,
// without that file. Damage that only a verification or a compaction has found creates the file DAMAGED instead, and
// the database stays usable.
Result<std::unique_ptr<Database>> open_rocksdb_database(const std::filesystem::path& directory, bool may_create);

// Implements FileSystem::verify_marked_database(). The mark is the file CORRUPT.
Status verify_marked_rocksdb_database(const std::filesystem::path& directory);

// Fails with kNoSpace if the running flushes no longer fit on the file system of `path`, which must be that of the
// databases. The caller then frees what it has just allocated, for which the flushes wait.
Status check_space_for_running_flushes(const std::filesystem::path& path);

}  // namespace hlfs
