// Transactions that this shard coordinates and decides.
//
// The coordinator logs nothing before its decision, and no abort: a transaction that is neither running in the
// current term nor has a commit record is aborted. Its own actions therefore need locks in memory only. A prepare is
// never sent twice, so a committed transaction has no prepare in transit that could apply again.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "shard/request.h"
#include "transaction/action_handler.h"

namespace hlfs {

class Coordinator {
 public:
  // Resumes the resolution of the stored commit records.
  Coordinator(Shard& shard, ActionHandler& actions);

  Status handle_query(Request& request);
  Shard& get_shard() { return shard_; }

 private:
  friend class Transaction;

  Task<> finish_commit(proto::CommitRecord record, LogIndex index);
  void delete_finished_records();
  Task<bool> send_resolve(proto::TransactionId transaction_id, ShardId participant, bool is_committed);
  Task<> send_abort(proto::TransactionId transaction_id, ShardId participant);

  Shard& shard_;
  ActionHandler& actions_;
  uint64_t next_sequence_ = 1;
  boost::unordered_flat_set<uint64_t> running_sequences_;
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
      : Transaction(coordinator, request.rows, request.message.priority(), request.get_time()) {}
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  // Prepares `action` on `shard`, or where that shard redirects it. Prepares may run concurrently. After a failure,
  // the transaction must not commit.
  Task<Result<PrepareResult>> prepare(ShardId shard, proto::Action action);
  // Prepares all actions concurrently, and fails with the error of the first one in order that failed.
  Task<Result<std::vector<PrepareResult>>> prepare_all(std::vector<AddressedAction> actions);
  // Takes locks on this shard until the decision.
  Task<Status> acquire_locks(LockSet locks);

  // Adds the local actions and the commit record to `rows`, and proposes them. That is the linearization point, and
  // the outcome may be revealed once `rows` is committed.
  void commit();

 private:
  Task<Result<proto::ActionResult>> prepare_locally(proto::Action& action);
  Task<Result<proto::ActionResult>> prepare_remotely(ShardId shard, const proto::Action& action);
  std::vector<ShardId> get_participants();

  Coordinator& coordinator_;
  Shard& shard_;
  Batch& rows_;
  proto::TransactionId id_;
  LockOwner owner_;
  Timestamp time_;
  uint32_t next_step_ = 0;
  bool has_failed_ = false;
  bool is_committed_ = false;
  std::vector<ShardId> participants_;  // One element for each intent that may exist.
  std::vector<std::pair<proto::Action, PreparedAction>> local_actions_;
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
