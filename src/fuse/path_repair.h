// getcwd and ".." follow the kernel's entries without a request, and no notification moves an entry. A lookup that
// returns the node of a directory under another name does move it, so a thread of the mount resolves the directory's
// new path.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/kernel_cache.h"
#include "fuse/node_table.h"
#include "runtime/synchronization.h"

namespace hlfs {

class PathRepair {
 public:
  PathRepair(Client& client, NodeTable& nodes, KernelCache& kernel_cache)
      : client_(client), nodes_(nodes), kernel_cache_(kernel_cache) {}

  // Moves the kernel's entry of a directory node to the name that the directory has now. Returns false if the kernel
  // has refused, which it does during a rename between directories and while the former parent is locked.
  Task<bool> move_entry(NodeId node_id);
  // Makes the kernel treat a directory as removed, so that getcwd fails in it.
  Task<> delete_entry(const Node& node);
  // Resolves the path of a directory, after which the kernel has an entry of the name's public node.
  Task<> restore_entry(FileId directory_id);

  // For a lookup by the resolving thread that has found `file`. Returns the node to be moved there, or null.
  Node* find_moved_node(const Node& parent, const std::string& name, const Attributes& file);

 private:
  struct Move {
    NodeId node_id = 0;
    NodeId parent_id = 0;  // Set by the lookup, like `name`.
    std::string name;
  };

  // Returns the names from the root to the directory.
  Task<Result<std::vector<std::string>>> find_path(FileId directory_id);
  Node* find_node_at(const std::vector<std::string>& path);

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  Semaphore resolver_{1};
  std::optional<Move> move_;
};

}  // namespace hlfs
