#pragma once

#include <functional>
#include <optional>
#include <string>

#include "event_loop/event_loop.h"
#include "event_loop/file_descriptor.h"
#include "fuse/session/helper_threads.h"
#include "fuse/session/kernel_cache.h"
#include "fuse/session/libfuse.h"

namespace hlfs {

struct RequestContext;

// Sends invalidations from other threads, because they block until the loop has answered other requests.
class KernelNotifier final : public KernelCache {
 public:
  explicit KernelNotifier(EventLoop& loop)
      : loop_(loop),
        threads_(loop),
        page_threads_(loop),
        path_threads_(loop, HelperThreads::DescriptorTable::kPrivate) {}

  void start(fuse_session* session, RequestContext& context, const std::string& mount_point);
  // Ignores further invalidations and waits for the started ones. The loop must serve requests meanwhile.
  Task<> stop();

  Task<> invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) override;
  bool has_runnable_invalidation() const override {
    return page_threads_.lacks_threads() || page_threads_.has_runnable_thread();
  }
  Task<std::optional<std::string>> retrieve_pages(NodeId node_id, uint64_t offset, size_t length) override;
  Task<> raise_size(NodeId node_id, uint64_t size) override;
  bool has_queued_requests() const override;
  void invalidate_attributes(NodeId node_id) override;
  Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) override;
  Task<> revalidate_entry(NodeAddress parent, std::string name) override;
  Task<> finish_revalidations() override;
  Task<> delete_entry(NodeId parent_id, std::string name, NodeId node_id) override;
  Task<bool> retain_inode(NodeId node_id) override;
  Task<bool> wait_for_lock(NodeId node_id) override;
  Task<bool> resolve_path(std::vector<std::string> names) override;
  Task<> refresh_attributes(NodeAddress address) override;
  Task<std::optional<Attributes>> refresh_permissions(NodeAddress address) override;
  Task<bool> send_locked_request(NodeAddress address) override;
  Task<std::optional<uint64_t>> read_size(NodeAddress address) override;
  Task<bool> is_mount_point_hidden() override;
  bool is_own_thread(uint32_t thread_id) const override;

 private:
  // For a helper thread. The result is invalid after a failure.
  FileDescriptor open_address(const NodeAddress& address) const { return open_address(address, mount_point_); }
  FileDescriptor open_address(const NodeAddress& address, const std::string& root_path) const;
  bool is_at_mount_point() const;  // For a helper thread too.
  Task<> cancel_revalidation_after_unmount();
  Task<> release_repair_mount();
  Task<> close_mount(std::optional<FileDescriptor>& mount);
  Task<> run_on_thread(HelperThreads& threads, std::function<void(fuse_session*)> notify);

  EventLoop& loop_;
  fuse_session* session_ = nullptr;
  RequestContext* context_ = nullptr;
  std::string mount_point_;
  dev_t device_ = 0;
  std::optional<FileDescriptor> detached_mount_;  // During a series of revalidations.
  std::optional<FileDescriptor> repair_mount_;    // The same for resolve_path.
  Semaphore repair_mount_mutex_{1};
  HelperThreads threads_;
  HelperThreads page_threads_;  // A request that waits for these may hold a directory lock, which blocks threads_.
  // For calls on the mount's own files. If they kept /dev/fuse open, they would wait forever after a kill.
  HelperThreads path_threads_;
  TaskScope repair_mount_release_;
};

}  // namespace hlfs
