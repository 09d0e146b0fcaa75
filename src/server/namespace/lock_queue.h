#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "common/time.h"
#include "proto/rows.pb.h"
#include "runtime/task.h"

namespace hlfs {

// The lock requests that wait for one file, in the order of their arrival. It only delays grants, so losing it in a
// leader change costs fairness and never exclusion. Performs no I/O.
class LockQueue {
 public:
  // The longest wait of one request. A waiter that sends no further request for twice as long leaves the queue.
  static constexpr Duration kMaximumWait = 1s;

  // Whether a held lock conflicts with the argument.
  using ConflictTest = std::function<bool(const proto::FileLock&)>;

  struct Waiter {
    proto::FileLock lock;
    Instant arrival_time;
    Instant expiry;
    bool is_holder = false;  // Its owner has another lock on the file.
    Notifier unblocked;      // Also notified when the waiter is removed.
  };

  // Adds the waiter, or keeps its position.
  std::shared_ptr<Waiter> add_waiter(const proto::FileLock& lock, Instant now);
  // Removes the waiters of the same owner whose range lies within that of `lock`.
  void remove_waiters(const proto::FileLock& lock);
  void remove_expired_waiters(Instant now);
  bool is_empty() const { return waiters_.empty(); }

  // Returns the lock of an earlier waiter that takes precedence over `requested`.
  std::optional<proto::FileLock> find_earlier_waiter(const proto::FileLock& requested, const ConflictTest& is_blocked,
                                                     Instant now) const;
  // Notifies only the waiters that could take their lock now.
  void notify_unblocked_waiters(const ConflictTest& is_blocked, Instant now);

 private:
  using Waiters = std::list<std::shared_ptr<Waiter>>;
  using Owner = std::pair<uint64_t, uint64_t>;
  using OwnerIndex = std::multimap<Owner, Waiters::const_iterator>;

  Waiters::const_iterator find_waiter(const proto::FileLock& lock) const;
  OwnerIndex::iterator erase_waiter(OwnerIndex::iterator entry);

  Waiters waiters_;
  OwnerIndex waiters_by_owner_;
};

}  // namespace hlfs
