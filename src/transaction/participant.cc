#include "transaction/participant.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kQueryInterval = 200ms;
constexpr Duration kMaximumQueryDelay = 2s;

}  // namespace

Participant::Participant(Shard& shard, ActionHandler& actions)
    : shard_(shard), actions_(actions), query_timer_(shard.runtime) {
  Batch(shard.store).scan_prefix(kIntentPrefix, [this](std::string_view /*key*/, std::string_view value) {
    count_event<"transaction.intent_restored">();
    auto intent = parse_row<proto::Intent>(value);
    LockGuard locks = shard_.locks.restore(actions_.get_locks(intent.action()),
                                           make_lock_owner(intent.transaction_id(), intent.priority()));
    hold_intent(std::move(intent), std::move(locks), 1, Instant::min());
    return true;
  });
  if (!transactions_.empty()) query_timer_.start(0s, [this] { query_overdue_intents(); });
}

void Participant::hold_intent(proto::Intent intent, LockGuard locks, LogIndex index, Instant query_time) {
  locks.block_reads();
  PendingTransaction& transaction = transactions_[make_commit_key(intent.transaction_id())];
  if (transaction.intents.empty()) transaction.first_index = index;
  transaction.query_time = query_time;
  transaction.intents.push_back({std::move(intent), std::move(locks)});
  if (!query_timer_.is_running()) query_timer_.start(kQueryInterval, [this] { query_overdue_intents(); });
}

Task<Status> Participant::handle_prepare(Request& request) {
  proto::Intent& intent = *request.message.mutable_prepare()->mutable_intent();
  const LockOwner owner = make_lock_owner(intent.transaction_id(), intent.priority());
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared,
                     co_await actions_.prepare_action(*intent.mutable_action(), owner, request.rows));
  for (const Lock& lock : actions_.get_locks(intent.action())) {
    if (lock.domain == LockDomain::kEntries) shard_.entry_watchers.report_change(lock.file_id);
  }
  request.rows.put(make_intent_key(intent.transaction_id(), intent.step()), intent);
  request.rows.commit();
  *request.reply.mutable_action_result() = std::move(prepared.result);
  hold_intent(std::move(intent), std::move(prepared.locks), request.rows.get_dependency(),
              shard_.runtime.get_time() + kQueryInterval);
  co_return Status{};
}

Status Participant::handle_resolve(Request& request) {
  resolve_intents(request.message.resolve().transaction_id(), request.message.resolve().is_committed());
  // A query may have resolved the intents already, in an entry that is not committed yet.
  request.rows.depend_on_all_entries();
  request.urgency = Urgency::kDeferred;
  return {};
}

void Participant::resolve_intents(const proto::TransactionId& transaction_id, bool is_committed) {
  const auto found = transactions_.find(make_commit_key(transaction_id));
  if (found == transactions_.end()) return;
  Batch rows(shard_.store);
  for (const HeldIntent& held : found->second.intents) {
    if (is_committed) actions_.apply_action(held.intent.action(), held.intent.time(), rows);
    rows.erase(make_intent_key(transaction_id, held.intent.step()));
  }
  rows.commit_determined();
  transactions_.erase(found);
}

void Participant::query_overdue_intents() {
  const Instant now = shard_.runtime.get_time();
  std::vector<proto::TransactionId> overdue_ids;
  for (auto& [key, transaction] : transactions_) {
    if (transaction.query_time > now || std::exchange(transaction.is_querying, true)) continue;
    overdue_ids.push_back(transaction.intents.front().intent.transaction_id());
  }
  for (proto::TransactionId& transaction_id : overdue_ids) tasks_.spawn(query_outcome(std::move(transaction_id)));
  if (!transactions_.empty()) query_timer_.start(kQueryInterval, [this] { query_overdue_intents(); });
}

Task<> Participant::query_outcome(proto::TransactionId transaction_id) {
  ShardCall call = shard_.router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  *call.request.mutable_query_outcome()->mutable_transaction_id() = transaction_id;
  const ShardResult reply = co_await shard_.router.call_shard(ShardId{transaction_id.coordinator()}, call);
  const auto found = transactions_.find(make_commit_key(transaction_id));
  if (found == transactions_.end()) co_return;
  found->second.is_querying = false;
  if (has_error(reply, ErrorCode::kConflict)) {
    // The coordinator is slow, not lost. At a fixed interval, the queries would add load in proportion to an overload.
    Duration& delay = found->second.query_delay;
    delay = std::clamp(2 * delay, 2 * kQueryInterval, kMaximumQueryDelay);
    found->second.query_time = shard_.runtime.get_time() + delay;
  }
  if (!reply) co_return;
  reply->is_committed() ? count_event<"transaction.query_found_commit">()
                        : count_event<"transaction.query_found_abort">();
  resolve_intents(transaction_id, reply->is_committed());
}

void Participant::add_to_report(proto::ShardReport& report) const {
  for (const auto& [key, transaction] : transactions_) {
    report.set_intent_count(report.intent_count() + transaction.intents.size());
    if (report.oldest_intent_index() == 0 || transaction.first_index < report.oldest_intent_index()) {
      report.set_oldest_intent_index(transaction.first_index);
    }
    for (const HeldIntent& held : transaction.intents) {
      const proto::Action& action = held.intent.action();
      if (action.has_release_buckets() || action.has_adopt_buckets() || action.install_inode().is_layout_move()) {
        report.set_has_layout_work(true);
      }
    }
  }
}

}  // namespace hlfs
