// Verifies the files that RocksDB reads only when it opens a database. It has no function for that.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "common/result.h"

namespace hlfs {

// Reads CURRENT and the first `byte_count` bytes of the manifest `name` from the device. Fails with kCorruption unless
// CURRENT names an existing manifest, and those bytes are complete records with correct checksums.
Status verify_rocksdb_manifest(const std::filesystem::path& directory, const std::string& name, uint64_t byte_count);

}  // namespace hlfs
