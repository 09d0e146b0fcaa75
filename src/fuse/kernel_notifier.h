#pragma once

#include <memory>

#include "fuse/kernel_cache.h"
#include "fuse/libfuse.h"
#include "production/event_loop.h"

namespace hlfs {

// Sends invalidations from other threads, because they block until the loop has answered other requests.
class KernelNotifier final : public KernelCache {
 public:
  explicit KernelNotifier(EventLoop& loop);
  ~KernelNotifier() override;

  void start(fuse_session* session) { session_ = session; }
  // Ignores further invalidations and waits for the started ones. The loop must serve requests meanwhile.
  Task<> stop();

  Task<> invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) override;
  void invalidate_attributes(NodeId node_id) override;
  Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) override;

 private:
  struct ThreadPool;

  Task<> run_on_thread(std::function<void(fuse_session*)> notify);

  EventLoop& loop_;
  fuse_session* session_ = nullptr;
  size_t running_count_ = 0;
  Notifier finished_;
  std::unique_ptr<ThreadPool> threads_;
};

}  // namespace hlfs
