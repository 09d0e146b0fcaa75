#pragma once

#include <cstdint>

#include "fuse/session/kernel_cache.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Ends a wait for a kernel lock whose holder itself waits for the mount.
inline constexpr Duration kDeadlockTimeout = 2s;

// The kernel's lock of one inode, which write(2), link(2) and all attribute changes hold until they have applied the
// reply. For one waiter at a time. Each wait ends early if a request that holds the lock arrives.
class InodeLock {
 public:
  InodeLock(Runtime& runtime, KernelCache& kernel_cache) : runtime_(runtime), kernel_cache_(kernel_cache) {}

  // Returns once the current holder has unlocked it.
  Task<> wait_for_unlock(NodeId node_id);
  // Keeps a request of the mount's own thread unanswered, and so the inode locked, until the guard is destroyed.
  Task<ScopeGuard> acquire(NodeAddress address);
  // For that request.
  Task<> serve_own_request();
  // For the duration of another request that holds the lock and may wait for the waiter.
  ScopeGuard register_holder();
  bool has_holder() const { return holder_count_ != 0; }
  // For a `task` that may itself wait for the lock.
  Task<> wait_for_holder_or(Task<bool> task);

 private:
  Runtime& runtime_;
  KernelCache& kernel_cache_;
  uint32_t holder_count_ = 0;
  bool is_requested_ = false;
  Notifier state_changed_;
  Notifier released_;
};

}  // namespace hlfs
