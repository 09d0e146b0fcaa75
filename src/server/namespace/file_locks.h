// flock and fcntl locks. They are rows of the file, so they survive a leader change and move with the inode.
#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "namespace/lock_queue.h"
#include "namespace/lock_rows.h"
#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

class FileLockService {
 public:
  explicit FileLockService(NamespaceShard& shard) : shard_(shard), pruning_timer_(shard.runtime) {}

  Task<Status> handle_change_lock(Request& request);
  Task<Status> handle_renew_handle(Request& request);

 private:
  std::shared_ptr<LockQueue> get_queue(FileId file_id);
  void prune_waiters();
  // Returns a lock that conflicts with `requested`, after removing the conflicting clients that have timed out.
  std::optional<LockConflict> find_live_conflict(FileId file_id, LockRows& lock_rows, const proto::FileLock& requested);

  NamespaceShard& shard_;
  std::map<FileId, std::shared_ptr<LockQueue>> queues_;
  Timer pruning_timer_;
};

// Fails with kLockLost unless the request's client has held a lock on the file since the request's first attempt.
Status check_holds_lock(Request& request, FileId file_id);

// For a Write with `byte_mask`. Sets FileLocks.shared_memory_client_id if the request's client has record locks, but
// has changed a byte that none of its exclusive locks covers.
void record_mapped_write(Request& request, FileId file_id, uint64_t offset, std::string_view byte_mask);

}  // namespace hlfs
