// Transactions that this shard coordinates and decides.
//
// A transaction that is not running in the current term and has no record is aborted. A prepare is never sent twice,
// so a committed transaction has no prepare in transit that could apply again. There are two ways to commit:
//
// - Serially. The coordinator locks its own actions in memory only, and logs a commit record after the prepares.
// - In parallel. It logs its actions in a staged record while the prepares are in flight. Once that record and all
//   intents are durable, every later leader would commit, so the decision is revealed without waiting for its entry.
//
// journal/parallel-commit.md has the safety argument.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "shard/client_records.h"
#include "transaction/action_handler.h"
#include "transaction/decision_order.h"

namespace hlfs {

using LocalActions = std::vector<std::pair<proto::Action, PreparedAction>>;

class Coordinator {
 public:
  // Resumes the resolution of the stored commit records, and recovers the staged records.
  Coordinator(Shard& shard, ActionHandler& actions, ClientRecords& client_records);

  Status handle_query(Request& request);
  // Counts the undecided staged records as intents.
  void add_to_report(proto::ShardReport& report) const;
  Shard& get_shard() { return shard_; }

 private:
  friend class Transaction;

  Task<> recover_transaction(proto::StagedRecord staged);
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
  std::vector<std::string> finished_keys_;
  Timer deletion_timer_{shard_.runtime};
  TaskScope tasks_;
};

// An action, and the shard that is asked first to prepare it.
using AddressedAction = std::pair<ShardId, proto::Action>;

struct PrepareResult {
  ShardId shard;  // Where the action is prepared.
  proto::ActionResult result;
};

// One attempt. Destroying it before commit() aborts it.
class Transaction {
 public:
  // `rows` collects the reads of local actions and the writes of the decision. `time` goes to the actions.
  Transaction(Coordinator& coordinator, Batch& rows, Timestamp priority, Timestamp time);
  Transaction(Coordinator& coordinator, Request& request)
      : Transaction(coordinator, request.rows, request.message.priority(), request.get_time()) {
    client_request_ = &request.message;
  }
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  // Prepares `action` on `shard`, or where that shard redirects it. Prepares may run concurrently. After a failure,
  // the transaction must not commit.
  Task<Result<PrepareResult>> prepare(ShardId shard, proto::Action action);
  // Prepares all actions concurrently, and fails with the error of the first one in order that failed.
  Task<Result<std::vector<PrepareResult>>> prepare_all(std::vector<AddressedAction> actions);
  // Like prepare_all, for the last actions of a transaction that has no intents yet. Unless an action has a result,
  // the caller must then call commit_request(), because a later leader may commit. With `stages_without_intents`, this
  // applies also if all actions are local, so that readers of the file never wait for the decision's entry.
  Task<Result<std::vector<PrepareResult>>> prepare_and_stage(std::vector<AddressedAction> actions,
                                                             const Request& request, FileId file_id,
                                                             bool stages_without_intents);
  // Prepares `action` on this shard, and returns a redirect instead of following it.
  Task<Result<proto::ActionResult>> prepare_locally(proto::Action& action);
  // Takes locks on this shard until the decision.
  Task<Status> acquire_locks(LockSet locks);

  // Adds the local actions and the commit record to `rows`, and proposes them. That is the linearization point, and
  // the outcome may be revealed once `rows` is committed.
  void commit();
  // Like commit(), and records the reply to `request`, with the new attributes of the file.
  Task<> commit_request(Request& request, FileId file_id);

 private:
  Task<Result<proto::ActionResult>> prepare_remotely(ShardId shard, const proto::Action& action);
  void propose_staged_record(const Request& request, FileId file_id);
  Task<bool> wait_until_determined();
  void apply_local_actions();
  void propose_decision(bool is_determined);

  Coordinator& coordinator_;
  Shard& shard_;
  Batch& rows_;
  const proto::ShardRequest* client_request_ = nullptr;
  proto::TransactionId id_;
  LockOwner owner_;
  Timestamp time_;
  uint32_t next_step_ = 0;
  bool has_failed_ = false;
  bool is_committed_ = false;
  // A prepare was refused or redirected, or has a result. A later leader would abort the staged record.
  bool has_deviated_ = false;
  std::optional<DecisionOrder::Key> staged_key_;
  ScopeGuard order_membership_;
  std::vector<proto::IntentReference> intents_;  // Those that may exist.
  LocalActions local_actions_;
  std::vector<LockGuard> locks_;
};

// Awaits `run_attempt(priority)` again while it fails with kConflict and `may_retry()`, for up to kPeerTimeout. The
// attempts share one priority, so that they become the oldest, which wait-die never aborts.
template <class Attempt>
std::invoke_result_t<Attempt, Timestamp> retry_conflicts(
    Shard& shard, Attempt run_attempt, std::function<bool()> may_retry = [] { return true; }) {
  const Timestamp priority = shard.router.get_clock().generate_timestamp();
  const Instant deadline = shard.runtime.get_time() + kPeerTimeout;
  Backoff backoff(shard.runtime, 1ms, 100ms);
  while (true) {
    auto result = co_await run_attempt(priority);
    if (!has_error(result, ErrorCode::kConflict) || shard.runtime.get_time() >= deadline || !may_retry())
      co_return result;
    co_await backoff.wait();
  }
}

}  // namespace hlfs
