// Predicts the last request of a rename before the kernel takes its locks. The kernel resolves the source's parent and
// then the target's, and each resolution ends with the GETATTR for that parent's search permission. A wrong prediction
// only wastes requests.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fuse/nodes/node_table.h"

namespace hlfs {

// Follows the requests of one thread's renames.
class RenameParents {
 public:
  void record_lookup(const std::string& name);
  // For the GETATTR of a directory by a rename with the arguments `paths`. Returns the source's parent if that
  // directory is the target's parent and the lookups of both operands follow, and otherwise 0.
  NodeId record_search(const std::vector<std::string>& paths, NodeId directory_id);

 private:
  // Returns the number of further GETATTR requests of `path`, one for each "." or ".." before its last component, or
  // nothing if a lookup follows.
  std::optional<size_t> count_remaining_searches(const std::string& path, NodeId directory_id);

  std::vector<std::string> paths_;
  std::vector<std::string> names_;  // Of the consecutive lookups of the current path.
  // The components of an absolute source path that precede its first lookup.
  std::optional<std::vector<std::string>> mount_point_;
  std::optional<size_t> remaining_search_count_;
  NodeId source_parent_id_ = 0;
  bool follows_lookup_ = false;
  bool follows_source_parent_ = false;
  bool follows_operands_ = false;  // The GETATTR requests are then the checks of vfs_rename.
};

}  // namespace hlfs
