// RocksDB 7.8 parses the properties block of a table file before it verifies the block's checksum, and a damaged one
// can fail an assertion.
#pragma once

#include <cstdint>
#include <string_view>

namespace hlfs {

// This many bytes at the end of a table file contain its properties block, its metaindex block and its footer.
inline constexpr size_t kTableTailBytes = 8 << 10;

// `tail` is the end of a table file, from `tail_offset` on. Returns false if the footer or the metaindex block is
// damaged instead, which RocksDB detects.
bool has_damaged_properties(std::string_view tail, uint64_t tail_offset);

}  // namespace hlfs
