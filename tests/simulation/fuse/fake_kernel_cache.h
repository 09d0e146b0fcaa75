#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "fuse/session/kernel_cache.h"

namespace hlfs {

class FakeKernelCache final : public KernelCache {
 public:
  static constexpr uint32_t kResolvingThreadId = 1;

  Task<> invalidate_pages(NodeId node_id, uint64_t, uint64_t) override {
    nodes_with_dropped_pages.insert(node_id);
    co_return;
  }
  bool has_runnable_invalidation() const override { return false; }
  Task<std::optional<std::string>> retrieve_pages(NodeId, uint64_t, size_t) override { co_return std::nullopt; }
  Task<> raise_size(NodeId, uint64_t size) override {
    raised_sizes.push_back(size);
    co_return;
  }
  Task<std::optional<uint64_t>> read_size(NodeAddress) override {
    if (is_size_blocked) co_await completion_.wait();
    co_return cached_size;
  }
  bool has_queued_requests() const override {
    ++queue_poll_count;
    return queued_request_count != 0;
  }
  void invalidate_attributes(NodeId node_id) override { invalidated_node_ids.push_back(node_id); }
  Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) override {
    for (const auto& [parent_id, name] : entries) invalidated_names.insert(name);
    co_await completion_.wait();  // No node is forgotten, so returning would repeat the eviction forever.
  }
  Task<> revalidate_entry(NodeAddress parent, std::string name) override {
    if (revalidate_name) co_await revalidate_name(parent.node_id, std::move(name));
  }
  Task<> finish_revalidations() override { co_return; }
  Task<> delete_entry(NodeId, std::string, NodeId) override { co_return; }
  Task<bool> retain_inode(NodeId) override { co_return true; }
  Task<bool> wait_for_lock(NodeId directory_id) override {
    if (locked_node_ids.contains(directory_id)) co_await completion_.wait();
    co_return true;
  }
  Task<bool> resolve_path(std::vector<std::string> names) override {
    if (!resolve_names) co_return false;
    co_return co_await resolve_names(std::move(names));
  }
  Task<std::optional<Attributes>> refresh_permissions(NodeAddress address) override {
    nodes_with_refreshed_permissions.insert(address.node_id);
    co_return std::nullopt;
  }
  Task<bool> send_locked_request(NodeAddress) override { co_return true; }
  Task<> refresh_attributes(NodeAddress address) override {
    refreshed_node_ids.push_back(address.node_id);
    co_return;
  }
  Task<bool> is_mount_point_hidden() override { co_return is_detached; }
  bool is_own_thread(uint32_t thread_id) const override { return thread_id == kResolvingThreadId; }

  std::vector<NodeId> invalidated_node_ids;
  std::set<std::string> invalidated_names;
  int queued_request_count = 0;
  mutable int queue_poll_count = 0;
  std::set<NodeId> nodes_with_dropped_pages;
  std::set<NodeId> nodes_with_refreshed_permissions;
  std::vector<uint64_t> raised_sizes;
  std::optional<uint64_t> cached_size;
  bool is_size_blocked = false;
  bool is_detached = false;
  std::set<NodeId> locked_node_ids;
  std::function<Task<bool>(std::vector<std::string>)> resolve_names;
  std::function<Task<>(NodeId, std::string)> revalidate_name;
  std::vector<NodeId> refreshed_node_ids;

 private:
  Notifier completion_;  // Is never notified.
};

}  // namespace hlfs
