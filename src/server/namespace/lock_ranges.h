// The byte ranges of flock and fcntl locks. Pure functions.
#pragma once

#include <optional>

#include "proto/rows.pb.h"

namespace hlfs {

struct LockConflict {
  proto::FileLock lock;
  bool is_shared_memory = false;  // Only FileLocks.shared_memory_client_id conflicts; `lock` stands for it.
};

bool has_same_owner(const proto::FileLock& left, const proto::FileLock& right);
// Whether the client has an fcntl lock.
bool has_record_lock(const proto::FileLocks& locks, uint64_t client_id);
bool has_conflict(const proto::FileLock& held, const proto::FileLock& requested);
std::optional<LockConflict> find_conflict(const proto::FileLocks& locks, const proto::FileLock& requested);

// Returns `locks` with the owner's range set to the requested mode. Splits and merges the owner's locks like fcntl.
proto::FileLocks apply_lock(const proto::FileLocks& locks, const proto::FileLock& requested);

}  // namespace hlfs
