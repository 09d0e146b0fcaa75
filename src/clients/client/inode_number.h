// The st_ino of a file on a mount.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "common/ids.h"

namespace hlfs {

// A bijection. All shards count through the same indexes, but cpio keeps only 32 bits of st_ino, and JavaScript 53.
inline ino_t to_inode_number(FileId file_id) {
  // 2^32 divided by the golden ratio, whose multiples are evenly spaced for any number of shards.
  constexpr uint64_t kShardOffset = 0x9e3779b9;
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  constexpr uint64_t kMinimumInexactNumber = uint64_t{1} << 53;
  const uint64_t shard = get_birth_shard(file_id);
  const uint64_t index = file_id - make_file_id(get_birth_shard(file_id), 0);
  uint64_t number = index >> 32 << 48 | shard << 32 | static_cast<uint32_t>(index + shard * kShardOffset);
  if (number < kMinimumInexactNumber || number > INT64_MAX) return number;
  // Consecutive numbers would round to one double. Cycle walking permutes this range, so they stay unique.
  do {
    number = number * kOddMultiplier & INT64_MAX;
  } while (number < kMinimumInexactNumber);
  return number;
}

}  // namespace hlfs
