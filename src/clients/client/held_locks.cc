#include "client/held_locks.h"

#include <algorithm>

namespace hlfs {

void HeldLocks::subtract_range(std::vector<Range>& ranges, const FileLock& lock) {
  std::vector<Range> remainder;
  for (const Range& range : ranges) {
    if (range.first_offset < lock.first_offset) {
      remainder.push_back({range.first_offset, std::min(range.last_offset, lock.first_offset - 1)});
    }
    if (range.last_offset > lock.last_offset) {
      remainder.push_back({std::max(range.first_offset, lock.last_offset + 1), range.last_offset});
    }
  }
  ranges = std::move(remainder);
}

void HeldLocks::record_request(const FileLock& lock, uint64_t handle_id) {
  owners_.try_emplace({lock.owner, lock.is_flock}, Owner{.handle_id = handle_id});
}

void HeldLocks::record_lock(const FileLock& lock, uint64_t handle_id) {
  Owner& owner = owners_[{lock.owner, lock.is_flock}];
  owner.handle_id = handle_id;
  subtract_range(owner.ranges, lock);
  owner.ranges.push_back({lock.first_offset, lock.last_offset});
}

void HeldLocks::remove_range(const FileLock& lock) {
  ++unlock_count_;
  const auto found = owners_.find({lock.owner, lock.is_flock});
  if (found != owners_.end()) subtract_range(found->second.ranges, lock);
  is_lost_ = is_lost_ && holds_lock();
}

void HeldLocks::forget_owner(const FileLock& lock) {
  const auto found = owners_.find({lock.owner, lock.is_flock});
  if (found != owners_.end() && found->second.ranges.empty()) owners_.erase(found);
}

bool HeldLocks::holds_lock() const {
  return std::ranges::any_of(owners_, [](const auto& entry) { return !entry.second.ranges.empty(); });
}

std::vector<FileLock> HeldLocks::list_unlocks(uint64_t handle_id) const {
  std::vector<FileLock> unlocks;
  for (const auto& [key, owner] : owners_) {
    if (owner.handle_id != handle_id) continue;
    unlocks.push_back({.mode = proto::LOCK_MODE_UNLOCKED, .owner = key.first, .is_flock = key.second});
  }
  return unlocks;
}

std::span<const HeldLocks::Range> HeldLocks::get_ranges(const FileLock& lock) const {
  const auto found = owners_.find({lock.owner, lock.is_flock});
  if (found == owners_.end()) return {};
  return found->second.ranges;
}

std::vector<FileLock> HeldLocks::list_unheld_ranges(const FileLock& lock) const {
  std::vector<Range> ranges{{lock.first_offset, lock.last_offset}};
  for (const Range& held : get_ranges(lock)) {
    subtract_range(ranges, {.first_offset = held.first_offset, .last_offset = held.last_offset});
  }
  std::vector<FileLock> unlocks;
  unlocks.reserve(ranges.size());
  for (const Range& range : ranges) {
    unlocks.push_back({proto::LOCK_MODE_UNLOCKED, lock.owner, lock.is_flock, range.first_offset, range.last_offset});
  }
  return unlocks;
}

bool HeldLocks::is_conversion(const FileLock& lock) const {
  return std::ranges::any_of(get_ranges(lock), [&](const Range& held) {
    return held.first_offset <= lock.last_offset && lock.first_offset <= held.last_offset;
  });
}

std::optional<uint64_t> HeldLocks::find_handle_id(const FileLock& lock) const {
  const auto found = owners_.find({lock.owner, lock.is_flock});
  return found == owners_.end() ? std::nullopt : std::optional(found->second.handle_id);
}

}  // namespace hlfs
