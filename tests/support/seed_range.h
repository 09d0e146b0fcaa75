#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace hlfs {

// Returns the seeds that the environment variables HLFS_FIRST_SEED and HLFS_SEED_COUNT select.
inline std::vector<uint64_t> list_seeds(uint64_t default_count) {
  const auto get_setting = [](const char* name, uint64_t default_value) {
    const char* text = std::getenv(name);
    return text == nullptr ? default_value : std::stoull(text);
  };
  std::vector<uint64_t> seeds(get_setting("HLFS_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), get_setting("HLFS_FIRST_SEED", 1));
  return seeds;
}

}  // namespace hlfs
