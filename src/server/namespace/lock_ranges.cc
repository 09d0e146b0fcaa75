#include "namespace/lock_ranges.h"

#include <algorithm>
#include <limits>

namespace hlfs {
namespace {

bool has_overlap(const proto::FileLock& left, const proto::FileLock& right) {
  return left.first_offset() <= right.last_offset() && right.first_offset() <= left.last_offset();
}

bool is_followed_by(const proto::FileLock& left, const proto::FileLock& right) {
  return right.first_offset() > 0 && left.last_offset() == right.first_offset() - 1;
}

bool takes_record_lock(const proto::FileLock& requested) {
  return !requested.is_flock() && requested.mode() != proto::LOCK_MODE_UNLOCKED;
}

}  // namespace

bool has_same_owner(const proto::FileLock& left, const proto::FileLock& right) {
  return left.client_id() == right.client_id() && left.owner() == right.owner() && left.is_flock() == right.is_flock();
}

bool has_record_lock(const proto::FileLocks& locks, uint64_t client_id) {
  return std::ranges::any_of(locks.locks(),
                             [&](const auto& lock) { return lock.client_id() == client_id && !lock.is_flock(); });
}

bool has_conflict(const proto::FileLock& held, const proto::FileLock& requested) {
  return requested.mode() != proto::LOCK_MODE_UNLOCKED && held.is_flock() == requested.is_flock() &&
         !has_same_owner(held, requested) && has_overlap(held, requested) &&
         (held.mode() == proto::LOCK_MODE_EXCLUSIVE || requested.mode() == proto::LOCK_MODE_EXCLUSIVE);
}

std::optional<LockConflict> find_conflict(const proto::FileLocks& locks, const proto::FileLock& requested) {
  for (const proto::FileLock& held : locks.locks()) {
    if (has_conflict(held, requested)) return LockConflict{held};
  }
  const uint64_t client_id = locks.shared_memory_client_id();
  if (!locks.has_shared_memory_client_id() || client_id == requested.client_id()) return std::nullopt;
  if (!takes_record_lock(requested) || !has_record_lock(locks, client_id)) return std::nullopt;
  LockConflict conflict{.is_shared_memory = true};
  conflict.lock.set_client_id(client_id);
  conflict.lock.set_mode(proto::LOCK_MODE_EXCLUSIVE);
  conflict.lock.set_last_offset(std::numeric_limits<uint64_t>::max());
  return conflict;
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
  result.set_was_shared_memory(locks.was_shared_memory());
  if (locks.has_shared_memory_client_id() && !std::ranges::all_of(result.locks(), &proto::FileLock::is_flock)) {
    result.set_shared_memory_client_id(takes_record_lock(requested) ? requested.client_id()
                                                                    : locks.shared_memory_client_id());
  }
  return result;
}

}  // namespace hlfs
