#include "transaction/participant.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kQueryInterval = 200ms;
constexpr Duration kMaximumQueryDelay = 2s;
// Under load, a later prepare of the same coordinator erases the marker sooner.
constexpr Duration kMarkerQueryDelay = 3s;

bool is_layout_work(const proto::Action& action) {
  return action.has_release_buckets() || action.has_adopt_buckets() || action.install_inode().is_layout_move() ||
         std::ranges::any_of(action.group().actions(), is_layout_work);
}

bool is_fenced(Batch& rows, const proto::TransactionId& transaction_id) {
  const auto fence = rows.get_or_default<proto::TermFence>(make_fence_key(ShardId{transaction_id.coordinator()}));
  return transaction_id.term() <= fence.term();
}

}  // namespace

Participant::Participant(Shard& shard, ActionHandler& actions, ChangeWatchers& entry_watchers)
    : shard_(shard), actions_(actions), entry_watchers_(entry_watchers), query_timer_(shard.runtime) {
  // These rows belong to running transactions, and the service must not start without their locks.
  Batch(shard.store)
      .scan_prefix(
          kIntentPrefix,
          [this](std::string_view /*key*/, std::string_view value) {
            count_event<"transaction.intent_restored">();
            auto intent = parse_row<proto::Intent>(value);
            LockGuard locks = shard_.locks.restore(actions_.get_locks(intent.action()),
                                                   make_lock_owner(intent.transaction_id(), intent.priority()));
            hold_intent(std::move(intent), std::move(locks), 1, Instant::min());
            return true;
          },
          kNoScanRowLimit);
  Batch(shard.store)
      .scan_prefix(
          kMarkerPrefix,
          [this](std::string_view /*key*/, std::string_view value) {
            count_event<"transaction.marker_restored">();
            track_transaction(parse_row<proto::TransactionId>(value), shard_.runtime.get_time() + kMarkerQueryDelay);
            return true;
          },
          kNoScanRowLimit);
  if (!transactions_.empty()) query_timer_.start(0s, [this] { query_overdue_intents(); });
}

Participant::PendingTransaction& Participant::track_transaction(const proto::TransactionId& transaction_id,
                                                                Instant query_time) {
  PendingTransaction& transaction = transactions_[make_commit_key(transaction_id)];
  transaction.id = transaction_id;
  transaction.query_time = query_time;
  if (!query_timer_.is_running()) query_timer_.start(kQueryInterval, [this] { query_overdue_intents(); });
  return transaction;
}

void Participant::hold_intent(proto::Intent intent, LockGuard locks, LogIndex index, Instant query_time) {
  locks.block_reads();
  PendingTransaction& transaction = track_transaction(intent.transaction_id(), query_time);
  if (transaction.intents.empty()) transaction.first_index = index;
  transaction.intents.push_back({std::move(intent), std::move(locks)});
}

void Participant::erase_obsolete_markers(const proto::Prepare& message, Batch& rows) {
  proto::TransactionId bound = message.intent().transaction_id();
  bound.set_sequence(0);
  auto item = transactions_.lower_bound(make_commit_key(bound));
  bound.set_sequence(message.oldest_running_sequence());
  for (const auto end = transactions_.lower_bound(make_commit_key(bound)); item != end;) {
    const bool is_marker = item->second.intents.empty();
    if (is_marker) rows.erase(make_marker_key(item->second.id));
    item = is_marker ? transactions_.erase(item) : std::next(item);
  }
}

Task<Status> Participant::handle_prepare(Request& request) {
  proto::Intent& intent = *request.message.mutable_prepare()->mutable_intent();
  const LockOwner owner = make_lock_owner(intent.transaction_id(), intent.priority());
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared,
                     co_await actions_.prepare_action(*intent.mutable_action(), owner, request.rows));
  // After the last suspension, because a query may arrive while the prepare waits for a lock or a grant.
  if (is_fenced(request.rows, intent.transaction_id())) {
    count_event<"transaction.fenced_prepare_refused">();
    co_return make_error(ErrorCode::kConflict, "term {} of shard {} has ended", intent.transaction_id().term(),
                         intent.transaction_id().coordinator());
  }
  for (const Lock& lock : actions_.get_locks(intent.action())) {
    if (lock.domain == LockDomain::kEntries) entry_watchers_.report_change(lock.file_id);
  }
  erase_obsolete_markers(request.message.prepare(), request.rows);
  prepared.result.set_is_late(has_expired(shard_, request.message) ||
                              shard_.accesses.has_later_access(request.message));
  intent.set_has_result(needs_evaluation(prepared.result));
  request.rows.put(make_intent_key(intent.transaction_id(), intent.step()), intent);
  request.rows.propose_writes();
  *request.reply.mutable_action_result() = std::move(prepared.result);
  hold_intent(std::move(intent), std::move(prepared.locks), request.rows.get_dependency(),
              shard_.runtime.get_time() + kQueryInterval);
  co_return Status{};
}

Status Participant::handle_resolve(Request& request) {
  const proto::Resolve& message = request.message.resolve();
  resolve_intents(message.transaction_id(), message.is_committed(), message.needs_marker());
  // A query may have resolved the intents already, in an entry that is not committed yet.
  request.rows.depend_on_all_entries();
  request.urgency = Urgency::kDeferred;
  return {};
}

Status Participant::handle_query(Request& request) {
  const proto::QueryIntent& message = request.message.query_intent();
  if (request.rows.contains(make_marker_key(message.transaction_id()))) {
    count_event<"transaction.recovery_found_marker">();
    request.reply.mutable_query_intent()->set_is_prepared(true);
  } else if (const auto intent =
                 request.rows.get<proto::Intent>(make_intent_key(message.transaction_id(), message.step()))) {
    if (intent->has_result()) count_event<"transaction.recovery_found_result">();
    request.reply.mutable_query_intent()->set_is_prepared(!intent->has_result());
  } else if (!is_fenced(request.rows, message.transaction_id())) {
    // The recovery aborts, and the deposed leader would commit if its prepare succeeded later.
    count_event<"transaction.term_fenced">();
    proto::TermFence fence;
    fence.set_term(message.transaction_id().term());
    request.rows.put(make_fence_key(ShardId{message.transaction_id().coordinator()}), fence);
    request.rows.propose_writes();
  }
  return {};
}

void Participant::resolve_intents(const proto::TransactionId& transaction_id, bool is_committed, bool needs_marker) {
  const auto found = transactions_.find(make_commit_key(transaction_id));
  if (found == transactions_.end()) return;
  Batch rows(shard_.store);
  HLFS_CHECK(is_committed || !needs_marker, "sequence={} is aborted", transaction_id.sequence());
  for (const HeldIntent& held : found->second.intents) {
    if (is_committed) actions_.apply_action(held.intent.action(), held.intent.time(), rows);
    rows.erase(make_intent_key(transaction_id, held.intent.step()));
  }
  if (needs_marker) {
    rows.put(make_marker_key(transaction_id), transaction_id);
  } else if (found->second.intents.empty()) {
    rows.erase(make_marker_key(transaction_id));
  }
  rows.propose_determined_writes();
  transactions_.erase(found);
  if (needs_marker) track_transaction(transaction_id, shard_.runtime.get_time() + kMarkerQueryDelay);
}

void Participant::query_overdue_intents() {
  const Instant now = shard_.runtime.get_time();
  std::vector<proto::QueryOutcome> queries;
  for (auto& [key, transaction] : transactions_) {
    if (transaction.query_time > now || std::exchange(transaction.is_querying, true)) continue;
    proto::QueryOutcome& query = queries.emplace_back();
    *query.mutable_transaction_id() = transaction.id;
    query.set_has_only_marker(transaction.intents.empty());
  }
  for (proto::QueryOutcome& query : queries) tasks_.spawn(query_outcome(std::move(query)));
  if (!transactions_.empty()) query_timer_.start(kQueryInterval, [this] { query_overdue_intents(); });
}

Task<> Participant::query_outcome(proto::QueryOutcome query) {
  const proto::TransactionId& transaction_id = query.transaction_id();
  ShardCall call = shard_.router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  *call.request.mutable_query_outcome() = query;
  const ShardResult reply = co_await shard_.router.call_shard(ShardId{transaction_id.coordinator()}, call);
  // A commit is also reported as an abort once a successor of this leader has resolved it. Both outcomes erase a
  // marker.
  const bool may_abort = reply && !reply->query_outcome().is_committed() && !query.has_only_marker();
  if (may_abort) co_await shard_.leadership.confirm_term();
  const auto found = transactions_.find(make_commit_key(transaction_id));
  if (found == transactions_.end()) co_return;
  found->second.is_querying = false;
  if (has_error(reply, ErrorCode::kConflict)) {
    // The coordinator is slow, not lost. At a fixed interval, the queries would add load in proportion to an overload.
    Duration& delay = found->second.query_delay;
    delay = std::clamp(2 * delay, 2 * kQueryInterval, kMaximumQueryDelay);
    found->second.query_time = shard_.runtime.get_time() + delay;
  }
  if (!reply || (query.has_only_marker() && !found->second.intents.empty())) co_return;
  if (found->second.intents.empty()) {
    count_event<"transaction.query_released_marker">();
  } else {
    reply->query_outcome().is_committed() ? count_event<"transaction.query_found_commit">()
                                          : count_event<"transaction.query_found_abort">();
  }
  resolve_intents(transaction_id, reply->query_outcome().is_committed(), false);
}

void Participant::add_to_report(proto::ShardReport& report) const {
  for (const auto& [key, transaction] : transactions_) {
    if (transaction.intents.empty()) report.set_has_cleanup_work(true);
    for (const HeldIntent& held : transaction.intents) {
      report_intent(transaction.first_index, report);
      if (is_layout_work(held.intent.action())) report.set_has_layout_work(true);
    }
  }
}

}  // namespace hlfs
