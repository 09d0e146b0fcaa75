#include "transaction/coordinator.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRecordDeletionDelay = 100ms;  // So that one log entry deletes many commit records.

std::vector<uint32_t> list_participants(std::span<const proto::IntentReference> intents) {
  std::vector<uint32_t> shards;
  for (const proto::IntentReference& intent : intents) shards.push_back(intent.shard());
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  return shards;
}

template <class Record>
std::vector<Record> read_records(Shard& shard, std::string_view prefix) {
  std::vector<Record> records;
  // These rows belong to running transactions, and the service must not start without their locks.
  Batch(shard.store)
      .scan_prefix(
          prefix,
          [&](std::string_view /*key*/, std::string_view value) {
            records.push_back(parse_row<Record>(value));
            return true;
          },
          kNoScanRowLimit);
  return records;
}

}  // namespace

Coordinator::Coordinator(Shard& shard, ActionHandler& actions, ClientRecords& client_records)
    : shard_(shard), actions_(actions), client_records_(client_records) {
  for (proto::CommitRecord& record : read_records<proto::CommitRecord>(shard, kCommitPrefix)) {
    count_event<"transaction.commit_record_resumed">();
    tasks_.spawn(finish_commit(std::move(record), 0, false));
  }
  auto provisional_records = read_records<proto::ProvisionalRecord>(shard, kProvisionalPrefix);
  std::ranges::sort(provisional_records, {}, &proto::ProvisionalRecord::log_index);
  for (proto::ProvisionalRecord& provisional : provisional_records)
    tasks_.spawn(recover_transaction(std::move(provisional)));
}

Status Coordinator::handle_query(Request& request) {
  const proto::TransactionId& transaction_id = request.message.query_outcome().transaction_id();
  request.reply.mutable_query_outcome()->set_is_committed(request.rows.contains(make_commit_key(transaction_id)));
  if (request.rows.contains(make_provisional_key(transaction_id))) return make_error(ErrorCode::kConflict);
  const Term term = shard_.leadership.get_term();
  if (transaction_id.term() > term ||
      (transaction_id.term() == term && running_sequences_.contains(transaction_id.sequence()))) {
    return make_error(ErrorCode::kConflict);
  }
  return {};
}

void Coordinator::add_to_report(proto::ShardReport& report) const {
  for (const auto& [key, member] : decision_order_.get_members()) report_intent(key.second, report);
}

Task<bool> Coordinator::query_intent(proto::TransactionId transaction_id, proto::IntentReference intent) {
  while (true) {
    ShardCall call = shard_.router.make_call(kPeerTimeout);
    *call.request.mutable_query_intent()->mutable_transaction_id() = transaction_id;
    call.request.mutable_query_intent()->set_step(intent.step());
    const ShardResult reply = co_await shard_.router.call_shard(ShardId{intent.shard()}, call);
    if (reply) co_return reply->query_intent().is_prepared();
    co_await sleep_for(shard_.runtime, kRetryDelay);
  }
}

Task<> Coordinator::recover_transaction(proto::ProvisionalRecord provisional) {
  // 1. An earlier leader may have revealed a commit, so reads and repeats of the request wait. Nothing suspends here.
  const proto::TransactionId& transaction_id = provisional.transaction_id();
  HLFS_CHECK(transaction_id.coordinator() == shard_.id && transaction_id.term() < shard_.leadership.get_term(),
             "coordinator={}, term={} is no predecessor", transaction_id.coordinator(), transaction_id.term());
  const ScopeGuard permit = decision_gate_.take_permit();
  const FileId file_id{provisional.file_id()};
  LockSet locks{{LockDomain::kInode, file_id}};
  for (const proto::Action& action : provisional.actions())
    std::ranges::copy(actions_.get_locks(action), std::back_inserter(locks));
  // Recovery waits for no lock, so every other owner may wait for it.
  LockGuard guard =
      shard_.locks.restore(std::move(locks), make_lock_owner(transaction_id, std::numeric_limits<Timestamp>::max()));
  guard.block_reads();
  ScopeGuard slot;
  if (provisional.has_request_sequence()) {
    slot = client_records_.block_repeats(provisional.client_id(), provisional.request_slot(),
                                         provisional.request_sequence());
  }
  const DecisionOrder::Key order_key{file_id, provisional.log_index()};
  ScopeGuard order_membership =
      decision_order_.add_member(order_key, shard_.runtime.get_time(), provisional.client_id());

  // 2. Ask the participants. One that lacks its intent fences the transaction's term, so it cannot appear later.
  std::vector<proto::IntentReference> intents(provisional.intents().begin(), provisional.intents().end());
  std::vector<Task<bool>> queries;
  queries.reserve(intents.size());
  for (const proto::IntentReference& intent : intents) queries.push_back(query_intent(transaction_id, intent));
  const std::vector<bool> answers = co_await wait_for_all(std::move(queries));
  if (!decision_order_.is_first(order_key)) {
    count_event<"transaction.recovery_waited_for_predecessor">();
    co_await decision_order_.get_member(order_key).became_first.wait();
  }

  // 3. Log the decision before it is revealed.
  Batch rows(shard_.store);
  rows.erase(make_provisional_key(transaction_id));
  if (std::ranges::count(answers, false) > 0) {
    count_event<"transaction.recovery_aborted">();
    rows.propose_writes();
    tasks_.spawn(
        finish_abort(transaction_id, std::move(intents), rows.get_dependency(), std::move(order_membership), {}));
    // The locks stay: on a deposed leader, the intent may be missing because a successor has committed and resolved it.
    co_return co_await rows.wait_until_committed();
  }
  count_event<"transaction.recovery_committed">();
  for (const proto::Action& action : provisional.actions()) actions_.apply_action(action, provisional.time(), rows);
  const std::string record_key = make_client_record_key(provisional.client_id(), provisional.request_slot());
  if (provisional.request_sequence() > rows.get_or_default<proto::ClientRecord>(record_key).sequence()) {
    proto::ShardReply reply;
    reply.set_time(provisional.time());
    *reply.mutable_attributes() = actions_.read_attributes(file_id, rows);
    put_client_record(rows, provisional.client_id(), provisional.request_slot(), provisional.request_sequence(), reply);
  }
  propose_commit(transaction_id, intents, rows, false);
  order_membership = {};
  co_await rows.wait_until_committed();
}

Task<bool> Coordinator::send_resolve(proto::TransactionId transaction_id, ShardId participant, bool is_committed,
                                     bool needs_marker) {
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  *call.request.mutable_resolve()->mutable_transaction_id() = std::move(transaction_id);
  call.request.mutable_resolve()->set_is_committed(is_committed);
  call.request.mutable_resolve()->set_needs_marker(needs_marker);
  co_return (co_await shard_.router.call_shard(participant, call)).has_value();
}

// The abort is final once the entry `index` is committed. Until then a later leader may commit without a recall, so
// `local_actions` keep their locks, which prevent leases. One attempt to send the abort suffices: a participant that
// misses it asks for the outcome.
Task<> Coordinator::finish_abort(proto::TransactionId transaction_id, std::vector<proto::IntentReference> intents,
                                 LogIndex index, ScopeGuard order_membership, LocalActions local_actions) {
  co_await shard_.leadership.wait_until_applied(index);
  order_membership = {};
  local_actions.clear();
  std::vector<Task<bool>> resolves;
  for (const uint32_t participant : list_participants(intents)) {
    count_event<"transaction.intent_aborted">();
    resolves.push_back(send_resolve(transaction_id, ShardId{participant}, false, false));
  }
  co_await wait_for_all(std::move(resolves));
}

void Coordinator::propose_commit(const proto::TransactionId& transaction_id,
                                 std::span<const proto::IntentReference> intents, Batch& rows, bool is_determined) {
  proto::CommitRecord record;
  *record.mutable_transaction_id() = transaction_id;
  for (const uint32_t participant : list_participants(intents)) record.add_participants(participant);
  if (!intents.empty()) rows.put(make_commit_key(transaction_id), record);
  is_determined ? rows.propose_determined_writes() : rows.propose_writes();
  if (!intents.empty())
    tasks_.spawn(finish_commit(std::move(record), is_determined ? 0 : rows.get_dependency(), is_determined));
}

Task<> Coordinator::retire_sequence(uint64_t sequence, LogIndex index) {
  co_await shard_.leadership.wait_until_applied(index, Urgency::kDeferred);
  running_sequences_.erase(sequence);
}

Task<> Coordinator::finish_commit(proto::CommitRecord record, LogIndex index, bool needs_markers) {
  const ScopeGuard permit = decision_gate_.take_permit();
  co_await shard_.leadership.wait_until_applied(index);
  while (true) {
    std::vector<Task<bool>> resolves;
    for (const uint32_t participant : record.participants()) {
      resolves.push_back(send_resolve(record.transaction_id(), ShardId{participant}, true, needs_markers));
    }
    const std::vector<bool> results = co_await wait_for_all(std::move(resolves));
    if (std::ranges::count(results, false) == 0) break;
    co_await sleep_for(shard_.runtime, kRetryDelay);
  }
  finished_keys_.push_back(make_commit_key(record.transaction_id()));
  if (!deletion_timer_.is_running()) deletion_timer_.start(kRecordDeletionDelay, [this] { delete_finished_records(); });
}

void Coordinator::delete_finished_records() {
  Batch rows(shard_.store);
  for (std::string& key : std::exchange(finished_keys_, {})) rows.erase(std::move(key));
  rows.propose_writes(Urgency::kDeferred);
}

}  // namespace hlfs
