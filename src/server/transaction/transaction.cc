#include "transaction/transaction.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr int kMaximumRedirectCount = 6;
constexpr Duration kSlowPrepareDuration = 50ms;

}  // namespace

Transaction::Transaction(Coordinator& coordinator, Batch& rows, Timestamp priority, Timestamp time)
    : coordinator_(coordinator), shard_(coordinator.shard_), rows_(rows), time_(time) {
  id_.set_coordinator(shard_.id);
  id_.set_term(shard_.leadership.get_term());
  id_.set_sequence(coordinator.next_sequence_++);
  owner_ = make_lock_owner(id_, priority);
  coordinator.running_sequences_.insert(id_.sequence());
}

Transaction::~Transaction() {
  if (is_committed_) return;
  coordinator_.running_sequences_.erase(id_.sequence());
  LogIndex abort_index = 0;
  if (provisional_key_) {
    rows_.erase(make_provisional_key(id_));
    if (needs_serial_commit_) {
      const LogIndex dependency = rows_.get_dependency();
      rows_.propose_determined_writes();
      rows_.set_dependency(dependency);
    } else {
      // All intents may exist, and then a later leader commits unless it finds this entry.
      count_event<"transaction.abort_logged">();
      rows_.propose_writes();
      abort_index = rows_.get_dependency();
    }
  }
  if (provisional_key_ || !intents_.empty()) {
    coordinator_.tasks_.spawn(coordinator_.finish_abort(id_, std::move(intents_), abort_index,
                                                        std::move(order_membership_), std::move(local_actions_)));
  }
}

Task<Result<proto::ActionResult>> Transaction::prepare_locally(proto::Action& action) {
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared, co_await coordinator_.actions_.prepare_action(action, owner_, rows_));
  proto::ActionResult result = std::move(prepared.result);
  local_actions_.emplace_back(std::move(action), std::move(prepared));
  co_return result;
}

Task<Result<proto::ActionResult>> Transaction::prepare_remotely(ShardId shard, const proto::Action& action) {
  ShardCall call = shard_.router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  HLFS_CHECK(coordinator_.running_sequences_.contains(id_.sequence()), "sequence={} has ended", id_.sequence());
  call.request.mutable_prepare()->set_oldest_running_sequence(*coordinator_.running_sequences_.begin());
  const uint32_t step = next_step_++;
  proto::Intent& intent = *call.request.mutable_prepare()->mutable_intent();
  *intent.mutable_transaction_id() = id_;
  intent.set_step(step);
  intent.set_priority(owner_.priority);
  intent.set_time(time_);
  *intent.mutable_action() = action;
  proto::IntentReference& reference = intents_.emplace_back();
  reference.set_shard(shard);
  reference.set_step(step);
  // With a provisional record, each retry would block reads on this shard until its prepare times out.
  needs_serial_commit_ |= coordinator_.unresponsive_shards_.contains(shard);
  if (!needs_serial_commit_ && request_ != nullptr && request_->message.has_expiry_ns()) {
    call.request.set_shard(shard);
    shard_.router.get_request_expiry().set_expiry(call.request, Instant(Duration(request_->message.expiry_ns())));
  }
  const bool has_sender = request_ != nullptr && request_->message.has_sender();
  if (has_sender) *call.request.mutable_sender() = request_->message.sender();
  const Instant start_time = shard_.runtime.get_time();
  ShardResult reply = co_await shard_.router.call_shard(shard, call);
  if (shard_.runtime.get_time() - start_time > kSlowPrepareDuration) {
    coordinator_.slow_shards_.insert(shard);
  } else {
    coordinator_.slow_shards_.erase(shard);
  }
  if (reply) {
    if (has_sender) request_->requires_confirmation |= reply->action_result().is_late();
    coordinator_.unresponsive_shards_.erase(shard);
    co_return std::move(*reply->mutable_action_result());
  }
  if (has_error(reply, ErrorCode::kUnreachable) || is_outcome_unknown(reply.error().code))
    coordinator_.unresponsive_shards_.insert(shard);
  if (request_ != nullptr) request_->retry_delay = std::max(request_->retry_delay, call.retry_delay);
  if (!is_outcome_unknown(reply.error().code))
    intents_.erase(std::ranges::find(intents_, step, &proto::IntentReference::step));
  co_return Failure(std::move(reply.error()));
}

template <class T>
Task<T> Transaction::run_without_permit(Task<T> step) {
  permit_.reset();
  ++running_step_count_;
  T result = co_await step;
  if (--running_step_count_ > 0 || intents_.empty() || has_failed_ || !result) co_return result;
  DecisionGate& gate = coordinator_.decision_gate_;
  if (gate.is_closed()) count_event<"snapshot.decision_delayed">();
  while (gate.is_closed()) co_await gate.wait_for_change();
  permit_ = gate.take_permit();
  co_return result;
}

Task<Result<PrepareResult>> Transaction::prepare(ShardId shard, proto::Action action) {
  return run_without_permit(follow_redirects(shard, std::move(action)));
}

Task<Result<PrepareResult>> Transaction::follow_redirects(ShardId shard, proto::Action action) {
  HLFS_CHECK(!provisional_key_ || needs_serial_commit_, "sequence={} has a provisional record", id_.sequence());
  for (int redirect_count = 0; redirect_count <= kMaximumRedirectCount; ++redirect_count) {
    Task<Result<proto::ActionResult>> attempt =
        shard == shard_.id ? prepare_locally(action) : prepare_remotely(shard, action);
    Result<proto::ActionResult> result = co_await attempt;
    needs_serial_commit_ |= result ? needs_evaluation(*result) : !is_outcome_unknown(result.error().code);
    if (result) co_return PrepareResult{shard, std::move(*result)};
    if (!result.error().redirect) {
      has_failed_ = true;
      co_return Failure(std::move(result.error()));
    }
    count_event<"transaction.prepare_redirected">();
    shard = ShardId{result.error().redirect->target};
  }
  has_failed_ = true;
  co_return make_error(ErrorCode::kConflict, "the subject of an action keeps moving");
}

Task<Status> Transaction::wait_until_responsive(ShardId shard) {
  needs_serial_commit_ = true;
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  call.request.mutable_ping()->set_confirms_term(true);
  const ShardResult reply = co_await shard_.router.call_shard(shard, call);
  if (reply) co_return Status{};
  has_failed_ = true;
  co_return Failure(reply.error());
}

Task<Result<std::vector<PrepareResult>>> Transaction::prepare_all(std::vector<AddressedAction> actions) {
  // Otherwise, the other intents of each retry would block reads until the prepare times out.
  for (const auto& [shard, action] : actions) {
    if (actions.size() > 1 && coordinator_.unresponsive_shards_.contains(shard))
      HLFS_CO_TRY(co_await wait_until_responsive(shard));
  }
  std::vector<Task<Result<PrepareResult>>> prepares;
  prepares.reserve(actions.size());
  for (auto& [shard, action] : actions) prepares.push_back(prepare(shard, std::move(action)));
  co_return co_await wait_for_all_values(std::move(prepares));
}

Task<Result<std::vector<PrepareResult>>> Transaction::prepare_with_provisional_record(
    std::vector<AddressedAction> actions, const Request& request, FileId file_id, bool records_without_intents,
    std::optional<Task<Status>> confirmation) {
  HLFS_CHECK(intents_.empty(), "sequence={}", id_.sequence());
  // A later leader could not ask the sender.
  needs_serial_commit_ = !confirmation && needs_confirmation(shard_, request);
  const size_t action_count = local_actions_.size() + actions.size();
  std::optional<Result<std::vector<PrepareResult>>> results;
  TaskScope scope;
  scope.spawn(store_result(prepare_all(std::move(actions)), results));
  // A client's hint may name a shard that does not exist, which a recovery would query forever.
  const bool are_shards_known = std::ranges::all_of(intents_, [this](const proto::IntentReference& intent) {
    return std::cmp_less(intent.shard(), shard_.router.get_maps().get_map()->shards_size());
  });
  // Every remote prepare has started. A local one that has to wait for a lock or a grant prevents the record.
  const bool have_all_started = local_actions_.size() + intents_.size() == action_count;
  bool needs_record = are_shards_known && have_all_started && (records_without_intents || !intents_.empty());
  Status status;
  if (confirmation) {
    status = co_await *confirmation;
    has_failed_ |= !status;
    needs_record &= !results;  // After the prepares, the decision's own entry is as fast.
  }
  if (needs_record && !needs_serial_commit_ && !has_failed_) propose_provisional_record(request, file_id);
  co_await scope.wait_until_empty();
  HLFS_CO_TRY(status);
  // This shard may have taken a name over from another one since the confirmation.
  if (confirmation && (!have_all_started || needs_serial_commit_)) request_->requires_confirmation = true;
  co_return std::move(*results);
}

bool Transaction::has_slow_participant(std::span<const AddressedAction> actions) const {
  return std::ranges::any_of(actions, [this](const AddressedAction& action) {
    return coordinator_.slow_shards_.contains(action.first) || coordinator_.unresponsive_shards_.contains(action.first);
  });
}

void Transaction::propose_provisional_record(const Request& request, FileId file_id) {
  HLFS_CHECK(!provisional_key_ && !rows_.has_writes(), "sequence={} would log writes before its decision",
             id_.sequence());
  proto::ProvisionalRecord record;
  *record.mutable_transaction_id() = id_;
  record.mutable_intents()->Add(intents_.begin(), intents_.end());
  for (auto& [action, prepared] : local_actions_) {
    *record.add_actions() = action;
    // A later leader may commit after the sender was killed, so its retry must not see the former names meanwhile.
    prepared.locks.block_reads();
  }
  record.set_time(time_);
  record.set_file_id(file_id);
  record.set_log_index(rows_.get_next_index());
  if (request.message.has_request_id()) {
    record.set_client_id(request.message.client_id());
    record.set_request_slot(request.message.request_id().slot());
    record.set_request_sequence(request.message.request_id().sequence());
  }
  rows_.put(make_provisional_key(id_), record);
  rows_.propose_writes();
  provisional_key_ = {file_id, record.log_index()};
  order_membership_ =
      coordinator_.decision_order_.add_member(*provisional_key_, shard_.runtime.get_time(), record.client_id());
  if (provisional_hook_) provisional_hook_();
}

Task<Status> Transaction::acquire_locks(LockSet locks) {
  HLFS_CO_TRY_ASSIGN(LockGuard guard, co_await run_without_permit(shard_.locks.acquire(std::move(locks), owner_)));
  locks_.push_back(std::move(guard));
  co_return Status{};
}

// Returns whether every later leader would commit now, with the same reply. All prepares have succeeded.
Task<bool> Transaction::wait_until_determined() {
  if (!provisional_key_ || needs_serial_commit_) co_return false;
  const DecisionOrder::Key key = *provisional_key_;
  co_await shard_.leadership.wait_until_applied(key.second);
  if (DecisionOrder& order = coordinator_.decision_order_; !order.is_first(key)) {
    // Logging the decision instead would take about `duration`. A predecessor that is twice as slow is not awaited.
    const Instant now = shard_.runtime.get_time();
    const Duration duration = now - order.get_member(key).proposal_time;
    const Duration timeout = order.get_oldest_proposal_time(key.first) + 2 * duration - now;
    if (timeout > 0s) co_await wait_with_timeout(shard_.runtime, order.get_member(key).became_first, timeout);
    if (!order.is_first(key)) {
      count_event<"transaction.predecessor_overtaken">();
      co_return false;
    }
  }
  co_return true;
}

void Transaction::apply_local_actions() {
  HLFS_CHECK(!has_failed_ && !is_committed_, "sequence={}", id_.sequence());
  is_committed_ = true;
  for (const auto& [action, prepared] : local_actions_) coordinator_.actions_.apply_action(action, time_, rows_);
}

void Transaction::propose_decision(bool is_determined) {
  HLFS_CHECK(permit_ || intents_.empty(), "sequence={} has no permit of the decision gate", id_.sequence());
  if (provisional_key_) rows_.erase(make_provisional_key(id_));
  const LogIndex dependency = rows_.get_dependency();
  coordinator_.propose_commit(id_, intents_, rows_, is_determined);
  permit_.reset();
  // Whoever takes these locks next reads the proposed rows.
  local_actions_.clear();
  locks_.clear();
  order_membership_ = {};
  if (is_determined) {
    coordinator_.tasks_.spawn(coordinator_.retire_sequence(id_.sequence(), rows_.get_dependency()));
    rows_.set_dependency(dependency);
  } else {
    coordinator_.running_sequences_.erase(id_.sequence());
  }
}

void Transaction::commit() {
  apply_local_actions();
  propose_decision(false);
}

Task<> Transaction::commit_request(Request& request, FileId file_id) {
  const bool is_determined = co_await wait_until_determined();
  if (is_determined) count_event<"transaction.committed_in_parallel">();
  apply_local_actions();
  *request.reply.mutable_attributes() = coordinator_.actions_.read_attributes(file_id, rows_);
  request.record_reply();
  propose_decision(is_determined);
}

}  // namespace hlfs
