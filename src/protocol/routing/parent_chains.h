#pragma once

#include <functional>
#include <vector>

#include "common/ids.h"

namespace hlfs {

// The paths from two directories up to their lowest common ancestor, which is in neither.
struct ParentChains {
  std::vector<FileId> source_ids;
  std::vector<FileId> target_ids;
  // If false, each chain ends below the root, with a directory whose parent is unknown, or before a repetition.
  bool is_connected = false;
};

// `get_parent_id` returns 0 for an unknown parent. Its results may be outdated, and so may form a cycle.
ParentChains find_parent_chains(FileId source_id, FileId target_id, const std::function<FileId(FileId)>& get_parent_id);

}  // namespace hlfs
