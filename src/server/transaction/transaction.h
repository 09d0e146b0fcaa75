#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "transaction/coordinator.h"

namespace hlfs {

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
    request_ = &request;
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
  // the caller must then call commit_request(), because a later leader may commit. With `records_without_intents`, this
  // applies also if all actions are local, so that readers of the file never wait for the decision's entry.
  // `confirmation` runs beside the prepares, and the record follows its success. Unless all prepares succeed at once
  // and without a result, Request::requires_confirmation is set, and the caller must repeat it.
  Task<Result<std::vector<PrepareResult>>> prepare_with_provisional_record(
      std::vector<AddressedAction> actions, const Request& request, FileId file_id, bool records_without_intents,
      std::optional<Task<Status>> confirmation = {});
  // `hook` runs when the provisional record is proposed.
  void set_provisional_hook(std::function<void()> hook) { provisional_hook_ = std::move(hook); }
  // Whether the latest prepare at a shard of `actions` was slow or unanswered.
  bool has_slow_participant(std::span<const AddressedAction> actions) const;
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
  Task<Result<PrepareResult>> follow_redirects(ShardId shard, proto::Action action);
  // Awaits `step`, which may wait for another transaction's lock, without a permit of the DecisionGate.
  template <class T>
  Task<T> run_without_permit(Task<T> step);
  Task<Result<proto::ActionResult>> prepare_remotely(ShardId shard, const proto::Action& action);
  Task<Status> wait_until_responsive(ShardId shard);
  void propose_provisional_record(const Request& request, FileId file_id);
  Task<bool> wait_until_determined();
  void apply_local_actions();
  void propose_decision(bool is_determined);

  Coordinator& coordinator_;
  Shard& shard_;
  Batch& rows_;
  Request* request_ = nullptr;
  proto::TransactionId id_;
  LockOwner owner_;
  Timestamp time_;
  uint32_t next_step_ = 0;
  bool has_failed_ = false;
  bool is_committed_ = false;
  // A prepare was refused or redirected, or has a result. A later leader would abort the provisional record.
  bool needs_serial_commit_ = false;
  std::optional<DecisionOrder::Key> provisional_key_;
  std::function<void()> provisional_hook_;
  ScopeGuard order_membership_;
  size_t running_step_count_ = 0;
  std::optional<ScopeGuard> permit_;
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
