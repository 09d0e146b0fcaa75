// The locks of one shard's leader. The next leader rebuilds the locks of intents and provisional records from their
// rows; every other lock belongs to work that ends with the term.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered_map.hpp>
#include <compare>
#include <cstdint>
#include <limits>
#include <memory>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "runtime/synchronization.h"

namespace hlfs {

enum class LockDomain : uint8_t {
  kEntries,      // A directory's entries on this shard, by name hash, and their buckets.
  kInode,        // A file's rows, other than grants, and its forward row.
  kNames,        // A file's name-set rows, by name hash, against name changes and moves only.
  kGrants,       // A directory's grants.
  kReservation,  // The AccessSubject whose hash is `file_id`. See namespace/sender_confirmation.h.
};

struct Lock {
  LockDomain domain;
  FileId file_id;
  uint64_t first_hash = 0;
  uint64_t last_hash = std::numeric_limits<uint64_t>::max();
  bool is_shared = false;  // Two shared locks do not conflict.
};
using LockSet = boost::container::small_vector<Lock, 2>;

// Locks of one owner never conflict. The lower owner is the older one.
struct LockOwner {
  Timestamp priority;
  uint32_t coordinator = 0;
  Term term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const LockOwner&) const = default;
};

// Older than every transaction, so it always waits. For a caller that holds no lock while it does.
inline constexpr Timestamp kOldestPriority = 1;

inline constexpr Duration kLockTimeout = 2s;

class LockTable;

// Releases its locks when it is destroyed.
class LockGuard {
 public:
  LockGuard() = default;
  LockGuard(LockGuard&& other) noexcept { *this = std::move(other); }
  LockGuard& operator=(LockGuard&& other) noexcept;
  ~LockGuard();

  // From now on reads wait too, because another shard may already have decided to change the rows.
  void block_reads();

 private:
  friend class LockTable;

  LockTable* table_ = nullptr;
  uint64_t ticket_ = 0;
  LockSet locks_;
};

// Conflicts between owners use wait-die: the older one waits, and the younger one fails with kConflict. Every wait
// also ends with kConflict after a timeout. A wait returns without a suspension after its last check.
class LockTable {
 public:
  explicit LockTable(Runtime& runtime) : runtime_(runtime) {}

  // Queues for `locks` at once, so that later requests cannot starve this one, and waits for the earlier holders.
  Task<Result<LockGuard>> acquire(LockSet locks, LockOwner owner);
  // Takes `locks` without a check for conflicts.
  LockGuard restore(LockSet locks, LockOwner owner);

  bool is_readable(const Lock& lock) { return !has_blocker(lock, {.is_read = true}); }
  bool is_writable(const Lock& lock) { return !has_blocker(lock, {}); }
  Task<Status> wait_until_readable(Lock lock) { return wait_for_blockers(lock, {.is_read = true}); }
  // Ignores the locks that are requested after this call, which may overlap without end.
  Task<Status> wait_for_current_writers(Lock lock) {
    return wait_for_blockers(lock, {.is_read = true, .ticket = next_ticket_});
  }
  // For a change that is evaluated and proposed at once. It fails if an owner older than `priority` holds the lock.
  Task<Status> wait_until_writable(Lock lock, Timestamp priority = kOldestPriority) {
    return wait_for_blockers(lock, {.owner = {priority}});
  }

 private:
  friend class LockGuard;

  struct Holder {
    uint64_t ticket;
    LockOwner owner;
    uint64_t first_hash;
    uint64_t last_hash;
    bool is_shared;
    bool blocks_reads = false;
    std::unique_ptr<Notifier> released;  // Null until somebody waits.
  };
  struct Subject {
    std::vector<Holder> holders;  // In the order of their tickets.
  };
  struct Blockers {
    const Holder* oldest_owner = nullptr;
    Holder* latest_ticket = nullptr;
  };
  struct Access {
    bool is_read = false;
    LockOwner owner{0};
    uint64_t ticket = std::numeric_limits<uint64_t>::max();
  };
  using SubjectKey = std::pair<LockDomain, FileId>;

  // Selects among the holders that conflict with `access`. Both members are null if there is none.
  Blockers find_blockers(const Lock& lock, const Access& access);
  bool has_blocker(const Lock& lock, const Access& access) {
    return find_blockers(lock, access).latest_ticket != nullptr;
  }
  Task<Status> wait_for_blockers(Lock lock, Access access);

  Runtime& runtime_;
  uint64_t next_ticket_ = 1;
  boost::unordered_map<SubjectKey, Subject> subjects_;
};

}  // namespace hlfs
