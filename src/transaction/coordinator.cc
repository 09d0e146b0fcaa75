#include "transaction/coordinator.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr int kMaximumRedirectCount = 6;
constexpr Duration kRecordDeletionDelay = 100ms;  // So that one log entry deletes many commit records.

}  // namespace

Coordinator::Coordinator(Shard& shard, ActionHandler& actions) : shard_(shard), actions_(actions) {
  std::vector<proto::CommitRecord> records;
  Batch(shard.store).scan_prefix(kCommitPrefix, [&](std::string_view /*key*/, std::string_view value) {
    count_event<"transaction.commit_record_resumed">();
    records.push_back(parse_row<proto::CommitRecord>(value));
    return true;
  });
  for (proto::CommitRecord& record : records) tasks_.spawn(finish_commit(std::move(record), 0));
}

Status Coordinator::handle_query(Request& request) {
  const proto::TransactionId& transaction_id = request.message.query_outcome().transaction_id();
  request.reply.set_is_committed(request.rows.contains(make_commit_key(transaction_id)));
  const Term term = shard_.leadership.get_term();
  if (transaction_id.term() > term ||
      (transaction_id.term() == term && running_sequences_.contains(transaction_id.sequence()))) {
    return make_error(ErrorCode::kConflict);
  }
  return {};
}

Task<bool> Coordinator::send_resolve(proto::TransactionId transaction_id, ShardId participant, bool is_committed) {
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  *call.request.mutable_resolve()->mutable_transaction_id() = std::move(transaction_id);
  call.request.mutable_resolve()->set_is_committed(is_committed);
  co_return (co_await shard_.router.call_shard(participant, call)).has_value();
}

// One attempt suffices: a participant that misses it asks for the outcome.
Task<> Coordinator::send_abort(proto::TransactionId transaction_id, ShardId participant) {
  co_await send_resolve(std::move(transaction_id), participant, false);
}

Task<> Coordinator::finish_commit(proto::CommitRecord record, LogIndex index) {
  co_await shard_.leadership.wait_until_applied(index);
  while (true) {
    std::vector<Task<bool>> resolves;
    for (const uint32_t participant : record.participants()) {
      resolves.push_back(send_resolve(record.transaction_id(), ShardId{participant}, true));
    }
    const std::vector<bool> results = co_await wait_for_all(std::move(resolves));
    if (std::ranges::count(results, false) == 0) break;
    co_await sleep_for(shard_.runtime, 100ms);
  }
  finished_keys_.push_back(make_commit_key(record.transaction_id()));
  if (!deletion_timer_.is_running()) deletion_timer_.start(kRecordDeletionDelay, [this] { delete_finished_records(); });
}

void Coordinator::delete_finished_records() {
  Batch rows(shard_.store);
  for (std::string& key : std::exchange(finished_keys_, {})) rows.erase(std::move(key));
  rows.commit(Urgency::kDeferred);
}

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
  for (const ShardId participant : get_participants()) {
    count_event<"transaction.intent_aborted">();
    coordinator_.tasks_.spawn(coordinator_.send_abort(id_, participant));
  }
}

std::vector<ShardId> Transaction::get_participants() {
  std::ranges::sort(participants_, std::less<uint32_t>());
  participants_.erase(std::unique(participants_.begin(), participants_.end()), participants_.end());
  return std::move(participants_);
}

Task<Result<proto::ActionResult>> Transaction::prepare_locally(proto::Action& action) {
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared, co_await coordinator_.actions_.prepare_action(action, owner_, rows_));
  proto::ActionResult result = std::move(prepared.result);
  local_actions_.emplace_back(std::move(action), std::move(prepared));
  co_return result;
}

Task<Result<proto::ActionResult>> Transaction::prepare_remotely(ShardId shard, const proto::Action& action) {
  ShardCall call = shard_.router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  proto::Intent& intent = *call.request.mutable_prepare()->mutable_intent();
  *intent.mutable_transaction_id() = id_;
  intent.set_step(next_step_++);
  intent.set_priority(owner_.priority);
  intent.set_time(time_);
  *intent.mutable_action() = action;
  participants_.push_back(shard);
  ShardResult reply = co_await shard_.router.call_shard(shard, call);
  if (reply) co_return std::move(*reply->mutable_action_result());
  if (!is_outcome_unknown(reply.error().code)) participants_.erase(std::ranges::find(participants_, shard));
  co_return Failure(std::move(reply.error()));
}

Task<Result<PrepareResult>> Transaction::prepare(ShardId shard, proto::Action action) {
  for (int redirect_count = 0; redirect_count <= kMaximumRedirectCount; ++redirect_count) {
    Task<Result<proto::ActionResult>> attempt =
        shard == shard_.id ? prepare_locally(action) : prepare_remotely(shard, action);
    Result<proto::ActionResult> result = co_await attempt;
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

Task<Result<std::vector<PrepareResult>>> Transaction::prepare_all(std::vector<AddressedAction> actions) {
  std::vector<Task<Result<PrepareResult>>> prepares;
  prepares.reserve(actions.size());
  for (auto& [shard, action] : actions) prepares.push_back(prepare(shard, std::move(action)));
  return wait_for_all_values(std::move(prepares));
}

Task<Status> Transaction::acquire_locks(LockSet locks) {
  HLFS_CO_TRY_ASSIGN(LockGuard guard, co_await shard_.locks.acquire(std::move(locks), owner_));
  locks_.push_back(std::move(guard));
  co_return Status{};
}

void Transaction::commit() {
  HLFS_CHECK(!has_failed_ && !is_committed_, "sequence={}", id_.sequence());
  is_committed_ = true;
  for (const auto& [action, prepared] : local_actions_) coordinator_.actions_.apply_action(action, time_, rows_);
  proto::CommitRecord record;
  for (const ShardId participant : get_participants()) record.add_participants(participant);
  if (!record.participants().empty()) {
    *record.mutable_transaction_id() = id_;
    rows_.put(make_commit_key(id_), record);
  }
  rows_.commit();
  // Whoever takes these locks next reads the proposed rows, and so depends on this entry.
  local_actions_.clear();
  locks_.clear();
  coordinator_.running_sequences_.erase(id_.sequence());
  if (record.has_transaction_id()) {
    coordinator_.tasks_.spawn(coordinator_.finish_commit(std::move(record), rows_.get_dependency()));
  }
}

}  // namespace hlfs
