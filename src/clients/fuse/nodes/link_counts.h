// Keeps the kernel's link count of a file above 0 while the file has a name, because vfs_link fails without a request
// otherwise. After a removal, fuse_entry_unlinked decrements the count that the latest reply has stored, even if that
// reply already lacked the name. See journal/fuse-nodes.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string>

#include "fuse/nodes/node_table.h"
#include "fuse/session/kernel_cache.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace hlfs {

class LinkCounts {
 public:
  LinkCounts(Runtime& runtime, NodeTable& nodes, KernelCache& kernel_cache)
      : runtime_(runtime), nodes_(nodes), kernel_cache_(kernel_cache) {}

  // For the duration of a request that removes or replaces a name that the kernel has resolved to `node`, or to null.
  ScopeGuard register_removal(uint32_t thread_id, Node* node, NodeId parent_id, const std::string& name);

  // During a removal: whether its decrement may leave the kernel's count at 0.
  static bool may_reach_zero(const Node& node) {
    return node.kernel_link_count == 0 || (node.may_have_lower_link_count && node.minimum_link_count == 0);
  }
  // During a removal after which the node's file is `file`. If it has names, keeps the kernel's count above 0.
  Task<> correct_count(NodeId node_id, const Attributes& file);
  // Makes the count stay above 0 after the running removal, even of the last name, so that vfs_link sends its request.
  void record_pending_link(NodeId node_id);
  // For a lookup by a thread of the mount. Returns the node that correct_count opens through the entry that is being
  // removed, or null.
  const Node* find_corrected_node(NodeId parent_id, const std::string& name) const;
  // Whether the reply `file` to a lookup would make the kernel drop an entry that correct_count may still need.
  bool drops_needed_entry(NodeId parent_id, const std::string& name, const Result<Attributes>& file) const;
  // Waits until the removal of the entry has been answered, or for a timeout.
  Task<> wait_for_removal(NodeId parent_id, const std::string& name);

  // Whether the kernel may hold a count of 0 for a file that a lookup has just found under this name. It would discard
  // the count in that lookup's reply if a removal finished meanwhile, so KernelCache::refresh_attributes must precede
  // it.
  bool needs_refresh(const Node& node, NodeId parent_id, const std::string& name) const;
  // Both adjust a reply that is about to be sent. The name of the first one is `node.name`.
  void prepare_entry_reply(uint32_t thread_id, Node& node, Attributes& file);
  void prepare_stat_reply(uint32_t thread_id, Node& node, Attributes& file);
  // The same for any other reply, whose count no program sees.
  void prepare_hidden_reply(NodeId node_id, Attributes& file);
  // After the adjustment of a reply that the kernel never discards.
  static void record_stored_count(Node& node, const Attributes& file) {
    node.may_have_lower_link_count = false;
    node.minimum_link_count = file.link_count();
  }

 private:
  // A removal whose decrement the kernel may not have applied. The inode's lock allows one for each node.
  struct Removal {
    uint64_t id = 0;
    uint32_t thread_id = 0;
    NodeId parent_id = 0;
    std::string name;
    bool is_answered = false;
    bool has_pending_link = false;
    bool is_correcting = false;
  };

  void lower_minimum_count(Node& node, const Attributes& file) const;
  bool is_being_removed(const Node& node, NodeId parent_id, const std::string& name) const;
  const Node* find_node_in_removal(NodeId parent_id, const std::string& name) const;  // Null after the answer.
  // A request of the removing thread proves that its removal is over.
  bool has_pending_link(NodeId node_id) const;
  bool has_pending_removal(uint32_t thread_id, const Node& node);
  void forget_removal(NodeId node_id, uint64_t removal_id);
  Task<> confirm_removals();

  Runtime& runtime_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  uint64_t removal_count_ = 0;
  boost::unordered_flat_map<NodeId, Removal> removals_;
  Notifier removal_answered_;
  TaskScope confirmation_;
};

}  // namespace hlfs
