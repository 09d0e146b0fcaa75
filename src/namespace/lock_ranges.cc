#include "namespace/lock_ranges.h"

#include <algorithm>

namespace hlfs {
namespace {

bool has_same_owner(const proto::FileLock& left, const proto::FileLock& right) {
  return left.client_id() == right.client_id() && left.owner() == right.owner() && left.is_flock() == right.is_flock();
}

bool has_overlap(const proto::FileLock& left, const proto::FileLock& right) {
  return left.first_offset() <= right.last_offset() && right.first_offset() <= left.last_offset();
}

bool is_followed_by(const proto::FileLock& left, const proto::FileLock& right) {
  return right.first_offset() > 0 && left.last_offset() == right.first_offset() - 1;
}

}  // namespace

bool has_conflict(const proto::FileLock& held, const proto::FileLock& requested) {
  return requested.mode() != proto::LOCK_MODE_UNLOCKED && held.is_flock() == requested.is_flock() &&
         !has_same_owner(held, requested) && has_overlap(held, requested) &&
         (held.mode() == proto::LOCK_MODE_EXCLUSIVE || requested.mode() == proto::LOCK_MODE_EXCLUSIVE);
}

proto::FileLocks apply_lock(const proto::FileLocks& locks, const proto::FileLock& requested) {
  proto::FileLocks result;
  proto::FileLock merged = requested;
  for (const proto::FileLock& held : locks.locks()) {
    const bool is_overlapping_or_adjacent =
        has_overlap(held, requested) || is_followed_by(held, requested) || is_followed_by(requested, held);
    if (!has_same_owner(held, requested) || !is_overlapping_or_adjacent) {
      *result.add_locks() = held;
    } else if (held.mode() == requested.mode()) {
      merged.set_first_offset(std::min(merged.first_offset(), held.first_offset()));
      merged.set_last_offset(std::max(merged.last_offset(), held.last_offset()));
    } else {
      if (held.first_offset() < requested.first_offset())
        (*result.add_locks() = held).set_last_offset(requested.first_offset() - 1);
      if (held.last_offset() > requested.last_offset())
        (*result.add_locks() = held).set_first_offset(requested.last_offset() + 1);
    }
  }
  if (merged.mode() != proto::LOCK_MODE_UNLOCKED) *result.add_locks() = std::move(merged);
  return result;
}

}  // namespace hlfs
