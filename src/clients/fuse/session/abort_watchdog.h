// Aborts the kernel's connection if this process is killed or crashes while one of its threads waits in the kernel.
//
// An invalidation waits, uninterruptibly, for the pages of unanswered reads. That thread keeps /dev/fuse open, and only
// closing it would fail those reads. So the process would never end, and every user of the mount would hang.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <string>

#include "common/result.h"

namespace hlfs {

class AbortWatchdog {
 public:
  AbortWatchdog() = default;
  AbortWatchdog(const AbortWatchdog&) = delete;
  AbortWatchdog& operator=(const AbortWatchdog&) = delete;
  ~AbortWatchdog();

  // Starts a child process that lasts as long as this object, which the calling thread must outlive. The abort leaves
  // the mount in place, where calls then fail with ENOTCONN.
  Status start(const std::string& mount_point, int fuse_descriptor);
  // For each request that is read from the descriptor after start().
  void record_request(uint64_t request_id) {
    if (request_id > *latest_request_id_) latest_request_id_->store(request_id, std::memory_order_relaxed);
  }

 private:
  std::atomic<uint64_t>* latest_request_id_ = nullptr;  // Shared with the child.
  pid_t child_id_ = -1;
};

}  // namespace hlfs
