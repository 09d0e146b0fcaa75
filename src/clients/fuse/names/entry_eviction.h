#pragma once

#include <cstddef>

#include "client/client.h"
#include "fuse/nodes/node_references.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

// Asks the kernel to drop the least recently used entries. By itself it does so only under memory pressure, and never
// learns of names that other mounts have removed.
class EntryEviction {
 public:
  EntryEviction(Client& client, NodeTable& nodes, NodeReferences& references, KernelCache& kernel_cache,
                size_t maximum_entry_count)
      : client_(client),
        nodes_(nodes),
        references_(references),
        kernel_cache_(kernel_cache),
        maximum_entry_count_(maximum_entry_count) {}

  // Call after an entry was added.
  void enforce_limit();

 private:
  bool is_above_limit() const { return nodes_.get_entry_count() > maximum_entry_count_; }
  bool is_unreferenced(NodeId parent_id, const std::string& name);
  Task<> evict_entries();

  Client& client_;
  NodeTable& nodes_;
  NodeReferences& references_;
  KernelCache& kernel_cache_;
  size_t maximum_entry_count_;
  TaskScope eviction_;
};

}  // namespace hlfs
