// How the byte-granular extents of a file appear to programs, which assume the blocks of a local file system.
#pragma once

#include <cstdint>

namespace hlfs {

// Only whole blocks of this size are reported as holes. GNU tar writes a corrupt archive otherwise.
inline constexpr uint32_t kHoleAlignmentBytes = 4096;

// Returns st_blocks, whose unit is 512 bytes.
constexpr uint64_t count_stat_blocks(uint64_t allocated_bytes) {
  return (allocated_bytes + kHoleAlignmentBytes - 1) / kHoleAlignmentBytes * (kHoleAlignmentBytes / 512);
}

}  // namespace hlfs
