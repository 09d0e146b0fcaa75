#pragma once

#include <cstdint>
#include <memory>

#include "fsck/external_sorter.h"
#include "fsck/fsck_report.h"

namespace hlfs::fsck {

// Finds the directories whose chain of parents ends in a cycle, by pointer jumping: one sort per doubling of the depth.
// A chain that ends at a missing directory is reported by FileChecker instead.
class ReachabilityChecker {
 public:
  explicit ReachabilityChecker(SortOptions options);

  void add_root() { has_root_ = true; }
  void add_directory(uint64_t directory_id, uint64_t ancestor_id);
  Status finish(FsckReport& report);

 private:
  Status jump_to_next_ancestors();

  SortOptions options_;
  std::unique_ptr<ExternalSorter> records_;
  uint64_t directory_count_ = 0;  // Those in records_.
  bool has_root_ = false;
};

}  // namespace hlfs::fsck
