#pragma once

#include <list>
#include <optional>

#include "common/time.h"
#include "proto/rows.pb.h"

namespace hlfs {

// The lock requests that wait for one file, in the order of their arrival. It only delays grants, so losing it in a
// leader change costs fairness and never exclusion. Performs no I/O.
class LockQueue {
 public:
  // The longest wait of one request. A waiter that sends no further request for twice as long leaves the queue.
  static constexpr Duration kMaximumWait = 1s;

  // Adds the waiter, or keeps its position. Returns the time of its arrival.
  Instant add_waiter(const proto::FileLock& lock, Instant now);
  // Removes the waiters of the same owner whose range lies within that of `lock`.
  void remove_waiters(const proto::FileLock& lock);
  void remove_expired_waiters(Instant now);
  bool is_empty() const { return waiters_.empty(); }

  // Returns the lock of an earlier waiter that takes precedence over `requested`, given the `held` locks.
  std::optional<proto::FileLock> find_earlier_waiter(const proto::FileLocks& held, const proto::FileLock& requested,
                                                     Instant now) const;

 private:
  struct Waiter {
    proto::FileLock lock;
    Instant arrival_time;
    Instant expiry;
  };

  std::list<Waiter> waiters_;
};

}  // namespace hlfs
