#include "namespace/lock_queue.h"

#include <algorithm>

#include "namespace/lock_ranges.h"

namespace hlfs {
namespace {

bool contains_lock(const proto::FileLock& outer, const proto::FileLock& inner) {
  return has_same_owner(outer, inner) && outer.first_offset() <= inner.first_offset() &&
         inner.last_offset() <= outer.last_offset();
}

auto find_waiter(auto& waiters, const proto::FileLock& lock) {
  return std::ranges::find_if(waiters, [&](const auto& waiter) {
    return contains_lock(waiter.lock, lock) && contains_lock(lock, waiter.lock) && waiter.lock.mode() == lock.mode();
  });
}

}  // namespace

Instant LockQueue::add_waiter(const proto::FileLock& lock, Instant now) {
  auto waiter = find_waiter(waiters_, lock);
  if (waiter == waiters_.end()) waiter = waiters_.insert(waiter, {.lock = lock, .arrival_time = now});
  waiter->expiry = now + 2 * kMaximumWait;
  return waiter->arrival_time;
}

void LockQueue::remove_waiters(const proto::FileLock& lock) {
  waiters_.remove_if([&](const Waiter& waiter) { return contains_lock(lock, waiter.lock); });
}

void LockQueue::remove_expired_waiters(Instant now) {
  waiters_.remove_if([now](const Waiter& waiter) { return waiter.expiry <= now; });
}

std::optional<proto::FileLock> LockQueue::find_earlier_waiter(const proto::FileLocks& held,
                                                              const proto::FileLock& requested, Instant now) const {
  const auto own_waiter = find_waiter(waiters_, requested);
  // Overlapping readers would starve a writer, so a new waiter also yields to waiters that are still blocked. Doing
  // that without a limit could deadlock a program whose readers depend on each other.
  const bool yields_to_blocked_waiters =
      own_waiter != waiters_.end() && now < own_waiter->arrival_time + kMaximumWait &&
      std::ranges::none_of(held.locks(), [&](const auto& lock) { return has_same_owner(lock, requested); });
  for (auto waiter = waiters_.begin(); waiter != own_waiter; ++waiter) {
    if (waiter->expiry <= now || !has_conflict(waiter->lock, requested)) continue;
    if (yields_to_blocked_waiters || !find_conflict(held, waiter->lock)) return waiter->lock;
  }
  return std::nullopt;
}

}  // namespace hlfs
