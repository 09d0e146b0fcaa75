#include "fuse/nodes/owner_monitor.h"

#include <optional>
#include <vector>

namespace hlfs {

OwnerMonitor::OwnerMonitor(Client& client, NodeTable& nodes, NodeReferences& references, KernelCache& kernel_cache)
    : client_(client), nodes_(nodes), kernel_cache_(kernel_cache) {
  references.on_reference_found = [this](const Node& node) {
    if (has_outdated_owner(node) && refreshing_node_ids_.insert(node.id).second) tasks_.spawn(refresh_owner(node.id));
  };
}

Task<bool> OwnerMonitor::update_owner(FileId file_id) {
  if (client_.find_open_attributes(file_id)) std::ignore = co_await client_.get_attributes(file_id);
  std::vector<NodeId> node_ids;
  for (const Node* node : nodes_.find_nodes(file_id)) {
    if (has_outdated_owner(*node)) node_ids.push_back(node->id);
  }
  // The kernel discards a refresh that overlaps an invalidation, as after a write of the same client.
  constexpr int kMaximumAttemptCount = 16;
  for (const NodeId node_id : node_ids) {
    for (int attempt_count = 0; attempt_count < kMaximumAttemptCount; ++attempt_count) {
      co_await refresh_owner(node_id);
      if (const Node* node = nodes_.find_node(node_id); node == nullptr || !node->permissions.has_changed()) break;
    }
  }
  co_return true;
}

bool OwnerMonitor::has_outdated_owner(const Node& node) {
  if (node.is_directory()) {
    const std::optional<DirectoryLease> lease = client_.find_lease(node.file_id, client_.get_runtime().get_time());
    return lease && !node.permissions.is_stored_owner(lease->attributes.user_id());
  }
  const std::optional<Attributes> file = client_.find_open_attributes(node.file_id);
  return file && !node.permissions.is_stored_owner(file->user_id());
}

Task<> OwnerMonitor::refresh_owner(NodeId node_id) {
  const NodeAddress address{.node_id = node_id, .searches_all_processes = true};
  const std::optional<Attributes> stored = co_await kernel_cache_.refresh_permissions(address);
  if (Node* node = nodes_.find_node(node_id); node != nullptr && stored)
    node->permissions.record_kernel_values(*stored);
  refreshing_node_ids_.erase(node_id);
}

}  // namespace hlfs
