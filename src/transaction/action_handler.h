#pragma once

#include "proto/transaction.pb.h"
#include "shard/shard.h"

namespace hlfs {

// An action whose preconditions hold for as long as this object lives.
struct PreparedAction {
  proto::ActionResult result;
  LockGuard locks;
  ScopeGuard lease_revocation;
};

// Gives the actions of a transaction their meaning on one shard.
class ActionHandler {
 public:
  virtual ~ActionHandler() = default;

  // Locks the action's rows and checks its preconditions. May narrow `action`. Only reads `rows`.
  virtual Task<Result<PreparedAction>> prepare_action(proto::Action& action, LockOwner owner, Batch& rows) = 0;
  virtual LockSet get_locks(const proto::Action& action) = 0;
  // Cannot fail. Given the same locked rows, it has the same visible effect on every leader.
  virtual void apply_action(const proto::Action& action, Timestamp time, Batch& rows) = 0;
};

inline LockOwner make_lock_owner(const proto::TransactionId& transaction_id, Timestamp priority) {
  return {std::max(priority, kOldestPriority + 1), transaction_id.coordinator(), transaction_id.term(),
          transaction_id.sequence()};
}

}  // namespace hlfs
