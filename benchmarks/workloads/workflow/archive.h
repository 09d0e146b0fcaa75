#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "call_queue.h"
#include "distributions.h"

namespace hlfs::workflow {

// A directory of preloaded files of 1-4 MiB, which a rebalance has to move and the workers do not use.
struct ArchiveDirectory {
  std::string path;
  std::vector<std::shared_ptr<File>> files;
};

// Returns directories with at least `byte_count` bytes in total.
std::vector<ArchiveDirectory> plan_archive(Random& random, unsigned process_index, uint64_t byte_count);
void add_archive_creation(CallQueue& queue, const std::string& root, const ArchiveDirectory& directory);
// Checks the listing, the attributes of each file, and the content of the first.
void add_archive_verification(CallQueue& queue, const std::string& root, const ArchiveDirectory& directory);

}  // namespace hlfs::workflow
