#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "fuse/kernel_cache.h"
#include "fuse/libfuse.h"
#include "production/event_loop.h"

namespace hlfs {

// Sends invalidations from other threads, because they block until the loop has answered other requests.
class KernelNotifier final : public KernelCache {
 public:
  explicit KernelNotifier(EventLoop& loop);
  ~KernelNotifier() override;

  void start(fuse_session* session, const std::string& mount_point);
  // Ignores further invalidations and waits for the started ones. The loop must serve requests meanwhile.
  Task<> stop();

  Task<> invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) override;
  void invalidate_attributes(NodeId node_id) override;
  Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) override;
  Task<> delete_entry(NodeId parent_id, std::string name, NodeId node_id) override;
  Task<bool> wait_for_lock(NodeId directory_id) override;
  Task<bool> resolve_path(std::vector<std::string> names) override;
  bool is_resolving_thread(uint32_t thread_id) const override { return thread_id != 0 && thread_id == resolver_id_; }
  NodeId get_working_directory(uint32_t thread_id) const override;
  Task<bool> uses_parent_component(uint32_t thread_id) override;
  Task<std::vector<NodeId>> list_working_directories() override;

 private:
  struct ThreadPool;

  Task<> run_on_thread(std::function<void(fuse_session*)> notify);

  EventLoop& loop_;
  fuse_session* session_ = nullptr;
  std::string mount_point_;
  dev_t device_ = 0;
  std::atomic<uint32_t> resolver_id_ = 0;  // Of the thread within resolve_path.
  size_t running_count_ = 0;
  Notifier finished_;
  std::unique_ptr<ThreadPool> threads_;
};

}  // namespace hlfs
