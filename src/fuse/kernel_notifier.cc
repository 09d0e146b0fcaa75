#include "fuse/kernel_notifier.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace hlfs {

struct KernelNotifier::ThreadPool {
  boost::asio::thread_pool pool{4};
};

KernelNotifier::KernelNotifier(EventLoop& loop) : loop_(loop), threads_(std::make_unique<ThreadPool>()) {}

KernelNotifier::~KernelNotifier() = default;

Task<> KernelNotifier::stop() {
  session_ = nullptr;
  while (running_count_ != 0) co_await finished_.wait();
}

// Notifications fail only if the kernel has nothing to invalidate.
Task<> KernelNotifier::invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) {
  return run_on_thread(
      [=](fuse_session* session) { fuse_lowlevel_notify_inval_inode(session, node_id, offset, length); });
}

// A negative offset selects no pages, so this does not block.
void KernelNotifier::invalidate_attributes(NodeId node_id) {
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, node_id, -1, 0);
}

Task<> KernelNotifier::invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) {
  return run_on_thread([entries = std::move(entries)](fuse_session* session) {
    for (const auto& [parent_id, name] : entries) {
      fuse_lowlevel_notify_inval_entry(session, parent_id, name.c_str(), name.size());
    }
  });
}

Task<> KernelNotifier::run_on_thread(std::function<void(fuse_session*)> notify) {
  if (session_ == nullptr) co_return;
  const Future<bool> is_done;
  ++running_count_;
  // The future moves through the other thread without being destroyed there.
  boost::asio::post(threads_->pool, [this, session = session_, notify = std::move(notify), future = is_done]() mutable {
    notify(session);
    loop_.post([this, future = std::move(future)] {
      future.set_value(true);
      --running_count_;
      finished_.notify_all();
    });
  });
  co_await is_done.take_value();
}

}  // namespace hlfs
