// flock and fcntl locks. They are a row of the file, so they survive a leader change and move with the inode.
#pragma once

#include "shard/request.h"

namespace hlfs {

class FileLockService {
 public:
  explicit FileLockService(Shard& shard) : shard_(shard) {}

  Task<Status> handle_change_lock(Request& request);
  Task<Status> handle_renew_handle(Request& request);

 private:
  // Returns a lock that conflicts with `requested`, after removing the conflicting clients that have timed out.
  std::optional<proto::FileLock> find_conflict(FileId file_id, proto::FileLocks& locks,
                                               const proto::FileLock& requested);

  Shard& shard_;
  Notifier locks_changed_;
};

// Fails with kLockLost unless the request's client has held a lock on the file since the request's first attempt.
// A write that the client has given up can still be running when it locks the file again.
Status check_holds_lock(Request& request, FileId file_id);

}  // namespace hlfs
