// Transactions that this shard coordinates and decides.
//
// A transaction that is not running in the current term and has no record is aborted. A prepare is never sent twice,
// so a committed transaction has no prepare in transit that could apply again. There are two ways to commit:
//
// - Serially. The coordinator locks its own actions in memory only, and logs a commit record after the prepares.
// - In parallel. It logs its actions in a provisional record while the prepares are in flight. Once that record and all
//   intents are durable, every later leader would commit, so the decision is revealed without waiting for its entry.
//
// journal/parallel-commit.md has the safety argument.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "shard/client_records.h"
#include "transaction/action_handler.h"
#include "transaction/decision_gate.h"
#include "transaction/decision_order.h"

namespace hlfs {

using LocalActions = std::vector<std::pair<proto::Action, PreparedAction>>;

class Coordinator {
 public:
  // Resumes the resolution of the stored commit records, and recovers the provisional records.
  Coordinator(Shard& shard, ActionHandler& actions, ClientRecords& client_records);

  Status handle_query(Request& request);
  // Counts the undecided provisional records as intents.
  void add_to_report(proto::ShardReport& report) const;
  Shard& get_shard() { return shard_; }
  const DecisionOrder& get_decision_order() const { return decision_order_; }
  DecisionGate& get_decision_gate() { return decision_gate_; }

 private:
  friend class Transaction;

  Task<> recover_transaction(proto::ProvisionalRecord provisional);
  Task<bool> query_intent(proto::TransactionId transaction_id, proto::IntentReference intent);
  // Adds the commit record to `rows` if there are `intents`, proposes `rows`, and starts the resolution.
  void propose_commit(const proto::TransactionId& transaction_id, std::span<const proto::IntentReference> intents,
                      Batch& rows, bool is_determined);
  Task<> finish_commit(proto::CommitRecord record, LogIndex index, bool needs_markers);
  Task<> retire_sequence(uint64_t sequence, LogIndex index);
  void delete_finished_records();
  Task<bool> send_resolve(proto::TransactionId transaction_id, ShardId participant, bool is_committed,
                          bool needs_marker);
  Task<> finish_abort(proto::TransactionId transaction_id, std::vector<proto::IntentReference> intents, LogIndex index,
                      ScopeGuard order_membership, LocalActions local_actions);

  Shard& shard_;
  ActionHandler& actions_;
  ClientRecords& client_records_;
  uint64_t next_sequence_ = 1;
  std::set<uint64_t> running_sequences_;  // Includes the revealed decisions that are not durable yet.
  DecisionOrder decision_order_;
  DecisionGate decision_gate_;
  std::set<ShardId> unresponsive_shards_;  // From an unanswered prepare until the next successful one.
  std::set<ShardId> slow_shards_;          // Those whose latest prepare has exceeded kSlowPrepareDuration.
  std::vector<std::string> finished_keys_;
  Timer deletion_timer_{shard_.runtime};
  TaskScope tasks_;
};

}  // namespace hlfs
