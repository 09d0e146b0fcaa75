#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "fuse/kernel_cache.h"

namespace hlfs {

class FakeKernelCache final : public KernelCache {
 public:
  static constexpr uint32_t kResolvingThreadId = 1;

  Task<> invalidate_pages(NodeId node_id, uint64_t, uint64_t) override {
    nodes_with_dropped_pages.insert(node_id);
    co_return;
  }
  void invalidate_attributes(NodeId node_id) override { invalidated_node_ids.push_back(node_id); }
  Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) override {
    for (const auto& [parent_id, name] : entries) invalidated_names.insert(name);
    co_await completion_.wait();  // No node is forgotten, so returning would repeat the eviction forever.
  }
  Task<> delete_entry(NodeId, std::string, NodeId) override { co_return; }
  Task<bool> wait_for_lock(NodeId directory_id) override {
    if (locked_node_ids.contains(directory_id)) co_await completion_.wait();
    co_return true;
  }
  Task<bool> resolve_path(std::vector<std::string> names) override {
    if (!resolve_names) co_return false;
    co_return co_await resolve_names(std::move(names));
  }
  bool is_resolving_thread(uint32_t thread_id) const override { return thread_id == kResolvingThreadId; }
  NodeId get_working_directory(uint32_t) const override { return working_directory_id; }
  Task<bool> uses_parent_component(uint32_t) override { co_return true; }
  Task<std::vector<NodeId>> list_working_directories() override { co_return std::vector{working_directory_id}; }

  std::vector<NodeId> invalidated_node_ids;
  std::set<std::string> invalidated_names;
  std::set<NodeId> nodes_with_dropped_pages;
  std::set<NodeId> locked_node_ids;
  std::function<Task<bool>(std::vector<std::string>)> resolve_names;
  NodeId working_directory_id = 0;

 private:
  Notifier completion_;  // Is never notified.
};

}  // namespace hlfs
