// getcwd and ".." follow the kernel's entries without a request, and no notification moves an entry. A lookup that
// returns the node of a directory under another name does move it, so a thread of the mount resolves the directory's
// new path.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/nodes/node_references.h"
#include "fuse/session/kernel_cache.h"
#include "runtime/synchronization.h"

namespace hlfs {

enum class RepairResult : uint8_t {
  kMoved,
  kBusy,      // The kernel refuses during a rename between directories, and while the former parent is locked.
  kRefused,   // The new path does not lead to the directory, or the mount cannot resolve it.
  kDeferred,  // Another node has the entry, and no process is known to hold this one.
};

class PathRepair {
 public:
  PathRepair(Client& client, NodeTable& nodes, NodeReferences& references, KernelCache& kernel_cache)
      : client_(client), nodes_(nodes), references_(references), kernel_cache_(kernel_cache) {}

  // Moves the kernel's entry of a directory node to the name that the directory has now.
  Task<RepairResult> move_entry(NodeId node_id);
  // Makes the kernel treat a directory as removed, so that getcwd fails in it.
  Task<> delete_entry(const Node& node);
  // Resolves the path of a directory, after which the kernel has an entry of the name's public node.
  Task<> restore_entry(FileId directory_id);

  bool is_resolving() const { return is_resolving_; }
  // For a lookup by the resolving thread that has found `file`. Returns the node to be moved there, or null.
  Node* find_moved_node(const Node& parent, const std::string& name, const Attributes& file);
  // Whether the kernel may have moved the entry of `node`, although the node table has not.
  bool may_have_moved(const Node& node) const { return move_ && move_->node_id == node.id && move_->parent_id != 0; }
  // For any other lookup that has found a directory. If the kernel may just have moved that directory's node, waits
  // until the node table has the result. The node's former name would otherwise move it back.
  Task<> wait_for_move(FileId directory_id);

 private:
  struct Move {
    NodeId node_id = 0;
    NodeId parent_id = 0;  // Set by the lookup, like the names.
    std::string name;
    EntryName former_name;
    bool is_deferred = false;
  };

  // Returns the names from the root to the directory.
  Task<Result<std::vector<std::string>>> find_path(FileId directory_id);
  Task<bool> resolve_path(std::vector<std::string> path);

  Client& client_;
  NodeTable& nodes_;
  NodeReferences& references_;
  KernelCache& kernel_cache_;
  Semaphore resolver_{1};
  bool is_resolving_ = false;
  std::optional<Move> move_;
  Notifier move_finished_;
};

}  // namespace hlfs
