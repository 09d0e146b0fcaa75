#pragma once

#include "transfer/file_tree.h"
#include "transfer/job_pool.h"

namespace hlfs {

struct DirectorySnapshot {
  Timestamp change_time = 0;  // Read before `entries`.
  std::vector<DirectoryEntry> entries;
};

// Returns, for each of `directories`, a listing or nothing. All returned listings were current at one instant.
// A directory that cannot be read has none, and none has one if two of them changed during each attempt.
// Requires that no job of `pool` runs.
std::vector<std::optional<DirectorySnapshot>> take_common_snapshot(FileTree& tree,
                                                                   const std::vector<TreeDirectory>& directories,
                                                                   JobPool& pool);

}  // namespace hlfs
