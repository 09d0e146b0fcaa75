#include "fuse/nodes/inode_lock.h"

#include <optional>
#include <utility>

namespace hlfs {

Task<> InodeLock::wait_for_unlock(NodeId node_id) { return wait_for_holder_or(kernel_cache_.wait_for_lock(node_id)); }

Task<ScopeGuard> InodeLock::acquire(NodeAddress address) {
  is_requested_ = true;
  ScopeGuard guard([this] {
    is_requested_ = false;
    released_.notify_all();
  });
  if (holder_count_ == 0) co_await wait_for_holder_or(kernel_cache_.send_locked_request(std::move(address)));
  co_return guard;
}

Task<> InodeLock::serve_own_request() {
  if (!is_requested_) co_return;
  state_changed_.notify_all();
  co_await released_.wait();
}

ScopeGuard InodeLock::register_holder() {
  ++holder_count_;
  state_changed_.notify_all();
  return ScopeGuard([this] { --holder_count_; });
}

Task<> InodeLock::wait_for_holder_or(Task<bool> task) {
  std::optional<bool> result;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, &state_changed_));
  if (!result) co_await wait_with_timeout(runtime_, state_changed_, kDeadlockTimeout);
}

}  // namespace hlfs
