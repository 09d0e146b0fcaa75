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
  // For the reply to a request whose actions have just changed the file, which is on this shard.
  virtual proto::Attributes read_attributes(FileId file_id, Batch& rows) = 0;
};

// Whether the coordinator has to evaluate `result` before it can decide.
inline bool needs_evaluation(const proto::ActionResult& result) { return result.ByteSizeLong() > 0; }

// Includes an unresolved intent or an undecided provisional record with the log index `index` in `report`.
inline void report_intent(LogIndex index, proto::ShardReport& report) {
  report.set_intent_count(report.intent_count() + 1);
  if (report.oldest_intent_index() == 0 || index < report.oldest_intent_index()) report.set_oldest_intent_index(index);
}

inline LockOwner make_lock_owner(const proto::TransactionId& transaction_id, Timestamp priority) {
  return {std::max(priority, kOldestPriority + 1), transaction_id.coordinator(), transaction_id.term(),
          transaction_id.sequence()};
}

}  // namespace hlfs
