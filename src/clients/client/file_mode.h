// Converts between file types and the S_IFMT bits of st_mode.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "client/types.h"

namespace hlfs {

// Indexed by proto::FileType.
inline constexpr std::array<mode_t, 7> kFileTypeBits = {S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK};

constexpr mode_t get_type_bits(proto::FileType type) {
  return static_cast<size_t>(type) < kFileTypeBits.size() ? kFileTypeBits[type] : 0;
}

// Without type bits, `mode` describes a regular file, as for mknod.
constexpr proto::FileType get_file_type(mode_t mode) {
  const auto found = std::ranges::find(kFileTypeBits, mode & S_IFMT);
  return static_cast<proto::FileType>(found == kFileTypeBits.end() ? 0 : found - kFileTypeBits.begin());
}

inline mode_t get_full_mode(const Attributes& attributes) {
  return get_type_bits(attributes.type()) | attributes.mode();
}

}  // namespace hlfs
