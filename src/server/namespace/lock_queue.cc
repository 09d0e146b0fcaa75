#include "namespace/lock_queue.h"

#include <algorithm>
#include <vector>

#include "common/event_counter.h"
#include "namespace/lock_ranges.h"

namespace hlfs {
namespace {

bool contains_lock(const proto::FileLock& outer, const proto::FileLock& inner) {
  return has_same_owner(outer, inner) && outer.first_offset() <= inner.first_offset() &&
         inner.last_offset() <= outer.last_offset();
}

// Overlapping readers would starve a writer, so a new waiter also yields to waiters that are still blocked. Doing that
// without a limit could deadlock a program whose readers depend on each other.
bool yields_to_blocked_waiters(const LockQueue::Waiter& waiter, Instant now) {
  return now < waiter.arrival_time + LockQueue::kMaximumWait && !waiter.is_holder;
}

// Requested locks, among which a shared lock is compared only with the exclusive ones.
class RequestSet {
 public:
  void add_lock(const proto::FileLock& lock) {
    (lock.mode() == proto::LOCK_MODE_EXCLUSIVE ? exclusive_locks_ : shared_locks_).push_back(&lock);
  }
  bool conflicts_with(const proto::FileLock& lock) const {
    const auto is_conflict = [&](const proto::FileLock* other) { return has_conflict(*other, lock); };
    return std::ranges::any_of(exclusive_locks_, is_conflict) ||
           (lock.mode() == proto::LOCK_MODE_EXCLUSIVE && std::ranges::any_of(shared_locks_, is_conflict));
  }

 private:
  std::vector<const proto::FileLock*> exclusive_locks_;
  std::vector<const proto::FileLock*> shared_locks_;
};

}  // namespace

LockQueue::Waiters::const_iterator LockQueue::find_waiter(const proto::FileLock& lock) const {
  for (auto [entry, end] = waiters_by_owner_.equal_range({lock.client_id(), lock.owner()}); entry != end; ++entry) {
    const proto::FileLock& other = (*entry->second)->lock;
    if (contains_lock(other, lock) && contains_lock(lock, other) && other.mode() == lock.mode()) return entry->second;
  }
  return waiters_.end();
}

std::shared_ptr<LockQueue::Waiter> LockQueue::add_waiter(const proto::FileLock& lock, Instant now) {
  auto waiter = find_waiter(lock);
  if (waiter == waiters_.end()) {
    waiter = waiters_.insert(waiter, std::make_shared<Waiter>());
    (*waiter)->lock = lock;
    (*waiter)->arrival_time = now;
    waiters_by_owner_.emplace(Owner{lock.client_id(), lock.owner()}, waiter);
  }
  (*waiter)->expiry = now + 2 * kMaximumWait;
  return *waiter;
}

void LockQueue::remove_waiters(const proto::FileLock& lock) {
  for (auto [entry, end] = waiters_by_owner_.equal_range({lock.client_id(), lock.owner()}); entry != end;) {
    entry = contains_lock(lock, (*entry->second)->lock) ? erase_waiter(entry) : std::next(entry);
  }
}

void LockQueue::remove_expired_waiters(Instant now) {
  for (auto entry = waiters_by_owner_.begin(); entry != waiters_by_owner_.end();) {
    entry = (*entry->second)->expiry <= now ? erase_waiter(entry) : std::next(entry);
  }
}

LockQueue::OwnerIndex::iterator LockQueue::erase_waiter(OwnerIndex::iterator entry) {
  (*entry->second)->unblocked.notify_all();
  waiters_.erase(entry->second);
  return waiters_by_owner_.erase(entry);
}

std::optional<proto::FileLock> LockQueue::find_earlier_waiter(const proto::FileLock& requested,
                                                              const ConflictTest& is_blocked, Instant now) const {
  const auto own_waiter = find_waiter(requested);
  const bool yields_to_all = own_waiter != waiters_.end() && yields_to_blocked_waiters(**own_waiter, now);
  for (auto position = waiters_.begin(); position != own_waiter; ++position) {
    const Waiter& waiter = **position;
    if (waiter.expiry <= now || !has_conflict(waiter.lock, requested)) continue;
    if (yields_to_all || !is_blocked(waiter.lock)) return waiter.lock;
  }
  return std::nullopt;
}

void LockQueue::notify_unblocked_waiters(const ConflictTest& is_blocked, Instant now) {
  RequestSet earlier_requests;
  RequestSet grantable_requests;
  for (const std::shared_ptr<Waiter>& waiter : waiters_) {
    if (waiter->expiry <= now) continue;
    if (!grantable_requests.conflicts_with(waiter->lock) && !is_blocked(waiter->lock)) {
      grantable_requests.add_lock(waiter->lock);
      if (!yields_to_blocked_waiters(*waiter, now) || !earlier_requests.conflicts_with(waiter->lock)) {
        count_event<"file_lock.waiter_notified">();
        waiter->unblocked.notify_all();
      }
    }
    earlier_requests.add_lock(waiter->lock);
  }
}

}  // namespace hlfs
