// fchmod and futimens compare the caller with the kernel's owner of a file before they send a request. This passes
// another client's chown of a held file on to the kernel. See journal/bugs/new-owner-refused-on-descriptor.md.
#pragma once

#include <set>

#include "client/client.h"
#include "fuse/nodes/node_references.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

class OwnerMonitor {
 public:
  OwnerMonitor(Client& client, NodeTable& nodes, NodeReferences& references, KernelCache& kernel_cache);

  // For the announcement of a change. A directory's lease must have been renewed since.
  Task<bool> update_owner(FileId file_id);

 private:
  // Uses the attributes of a directory's lease or of an open file's latest renewal, and so sends no request.
  bool has_outdated_owner(const Node& node);
  Task<> refresh_owner(NodeId node_id);

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  std::set<NodeId> refreshing_node_ids_;
  TaskScope tasks_;
};

}  // namespace hlfs
