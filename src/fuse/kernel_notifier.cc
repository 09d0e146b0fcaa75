#include "fuse/kernel_notifier.h"

#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <climits>

#include "fuse/mount_paths.h"
#include "fuse/system_call.h"

namespace hlfs {

struct KernelNotifier::ThreadPool {
  boost::asio::thread_pool pool{4};
};

KernelNotifier::KernelNotifier(EventLoop& loop) : loop_(loop), threads_(std::make_unique<ThreadPool>()) {}

KernelNotifier::~KernelNotifier() = default;

void KernelNotifier::start(fuse_session* session, const std::string& mount_point) {
  session_ = session;
  mount_point_ = mount_point;
  device_ = get_device(mount_point.c_str());
}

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

Task<> KernelNotifier::delete_entry(NodeId parent_id, std::string name, NodeId node_id) {
  return run_on_thread([parent_id, name = std::move(name), node_id](fuse_session* session) {
    fuse_lowlevel_notify_delete(session, parent_id, node_id, name.c_str(), name.size());
  });
}

// The kernel locks the directory before it finds that no entry has this name.
Task<bool> KernelNotifier::wait_for_lock(NodeId directory_id) {
  co_await invalidate_entries({{directory_id, std::string(NAME_MAX + 1, '.')}});
  co_return true;
}

Task<bool> KernelNotifier::resolve_path(std::vector<std::string> names) {
  const auto is_resolved = std::make_shared<bool>();
  co_await run_on_thread([this, is_resolved, names = std::move(names)](fuse_session*) {
    resolver_id_ = gettid();
    *is_resolved = resolve_directory(mount_point_, device_, names);
    resolver_id_ = 0;
  });
  co_return *is_resolved;
}

NodeId KernelNotifier::get_working_directory(uint32_t thread_id) const {
  return find_working_directory(device_, std::to_string(thread_id));
}

Task<bool> KernelNotifier::uses_parent_component(uint32_t thread_id) {
  const auto result = std::make_shared<bool>();
  co_await run_on_thread([result, thread_id](fuse_session*) { *result = read_parent_component(thread_id); });
  co_return *result;
}

Task<std::vector<NodeId>> KernelNotifier::list_working_directories() {
  const auto node_ids = std::make_shared<std::vector<NodeId>>();
  co_await run_on_thread([node_ids, device = device_](fuse_session*) { *node_ids = find_working_directories(device); });
  co_return std::move(*node_ids);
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
