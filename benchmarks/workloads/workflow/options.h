#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace hlfs::workflow {

enum class SizeProfile { kMixed, kLarge };
// The directory of a file's temporary name, relative to that of its final name.
enum class TemporaryNames { kBoth, kSameDirectory, kOtherDirectory };

// The options of one process. main.cc describes them.
struct Options {
  std::vector<std::string> mounts;
  std::string prefix = "workflow";
  unsigned process_index = 0;
  unsigned process_count = 1;
  unsigned worker_count = 25;
  double operations_per_second = 167;
  double seconds = 30;
  SizeProfile size_profile = SizeProfile::kMixed;
  TemporaryNames temporary_names = TemporaryNames::kBoth;
  bool renames_directories = true;
  bool reads_content = true;
  uint64_t preload_mb = 0;
  size_t sample_count = 0;
  uint32_t seed = 1;
};

}  // namespace hlfs::workflow
