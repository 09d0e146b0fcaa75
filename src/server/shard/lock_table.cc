#include "shard/lock_table.h"

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {

LockGuard& LockGuard::operator=(LockGuard&& other) noexcept {
  std::swap(table_, other.table_);
  std::swap(ticket_, other.ticket_);
  std::swap(locks_, other.locks_);
  return *this;
}

LockGuard::~LockGuard() {
  for (const Lock& lock : locks_) {
    const auto subject = table_->subjects_.find({lock.domain, lock.file_id});
    if (subject == table_->subjects_.end()) continue;
    std::erase_if(subject->second.holders, [this](const LockTable::Holder& holder) {
      if (holder.ticket == ticket_ && holder.released) holder.released->notify_all();
      return holder.ticket == ticket_;
    });
    if (subject->second.holders.empty()) table_->subjects_.erase(subject);
  }
}

void LockGuard::block_reads() {
  for (const Lock& lock : locks_) {
    for (LockTable::Holder& holder : table_->subjects_[{lock.domain, lock.file_id}].holders) {
      holder.blocks_reads |= holder.ticket == ticket_;
    }
  }
}

LockGuard LockTable::restore(LockSet locks, LockOwner owner) {
  LockGuard guard;
  guard.table_ = this;
  guard.ticket_ = next_ticket_++;
  for (const Lock& lock : locks) {
    HLFS_CHECK(lock.first_hash <= lock.last_hash, "file_id={}: the lock covers no hash", lock.file_id);
    subjects_[{lock.domain, lock.file_id}].holders.push_back(
        {guard.ticket_, owner, lock.first_hash, lock.last_hash, lock.is_shared});
  }
  guard.locks_ = std::move(locks);
  return guard;
}

Task<Result<LockGuard>> LockTable::acquire(LockSet locks, LockOwner owner) {
  LockGuard guard = restore(std::move(locks), owner);
  const Access access{.owner = owner, .ticket = guard.ticket_};
  for (const Lock& lock : guard.locks_) {
    if (has_blocker(lock, access)) HLFS_CO_TRY(co_await wait_for_blockers(lock, access));
  }
  co_return guard;
}

LockTable::Blockers LockTable::find_blockers(const Lock& lock, const Access& access) {
  const auto subject = subjects_.find({lock.domain, lock.file_id});
  if (subject == subjects_.end()) return {};
  Blockers blockers;
  for (Holder& holder : subject->second.holders) {
    if (holder.ticket >= access.ticket || holder.owner == access.owner || (access.is_read && !holder.blocks_reads) ||
        holder.last_hash < lock.first_hash || lock.last_hash < holder.first_hash ||
        (holder.is_shared && lock.is_shared)) {
      continue;
    }
    if (blockers.oldest_owner == nullptr || holder.owner < blockers.oldest_owner->owner)
      blockers.oldest_owner = &holder;
    blockers.latest_ticket = &holder;
  }
  return blockers;
}

Task<Status> LockTable::wait_for_blockers(Lock lock, Access access) {
  std::optional<Instant> deadline;
  while (true) {
    const auto [blocker, latest_blocker] = find_blockers(lock, access);
    if (blocker == nullptr) co_return Status{};
    if (access.owner.priority > kOldestPriority && blocker->owner < access.owner) {
      count_event<"lock.younger_owner_refused">();
      co_return make_error(ErrorCode::kConflict, "an older transaction holds a lock on file_id={}", lock.file_id);
    }
    count_event<"lock.waited">();
    const Instant now = runtime_.get_time();
    if (!deadline) deadline = now + kLockTimeout;
    if (now >= *deadline) {
      count_event<"lock.wait_timed_out">();
      co_return make_error(ErrorCode::kConflict, "a transaction of shard {} holds a lock on file_id={}",
                           blocker->owner.coordinator, lock.file_id);
    }
    // Every blocker must end, and the latest one usually ends last. No other release wakes this waiter.
    if (!latest_blocker->released) latest_blocker->released = std::make_unique<Notifier>();
    co_await wait_with_timeout(runtime_, *latest_blocker->released, *deadline - now);
  }
}

}  // namespace hlfs
