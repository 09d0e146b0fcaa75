#pragma once

#include <fmt/format.h>

#include <climits>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "fuse/nodes/node_table.h"

namespace hlfs {

// Temporary names in the root directory, by which a thread of the mount opens a node without a privilege. They exceed
// NAME_MAX, so no file has one. Thread-safe.
class NodeAliases {
 public:
  static bool is_alias(std::string_view name) { return name.size() > NAME_MAX; }

  // The alias for KernelCache::retain_inode.
  static std::string get_retaining_name(NodeId node_id) { return fmt::format("{:r>{}}", node_id, NAME_MAX + 1); }

  // An empty `name` selects a new one.
  std::string add_alias(NodeId node_id, std::string name = {}) {
    const std::scoped_lock lock(mutex_);
    if (name.empty()) name = fmt::format("{:0{}}", ++alias_count_, NAME_MAX + 1);
    return node_ids_.emplace(std::move(name), node_id).first->first;
  }

  // Returns its node, or 0 if it was removed before.
  NodeId remove_alias(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    const auto entry = node_ids_.extract(name);
    return entry ? entry.mapped() : 0;
  }

 private:
  std::mutex mutex_;
  uint64_t alias_count_ = 0;
  std::map<std::string, NodeId> node_ids_;
};

}  // namespace hlfs
