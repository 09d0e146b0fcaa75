#include "client/clock_witnesses.h"

#include <algorithm>

#include "cluster_map/map_queries.h"
#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kReadingInterval = 20ms;
constexpr Duration kReadingLifetime = 4s;
// After this long without an answer, the caller resolves its path without leases.
constexpr Duration kCheckTimeout = 250ms;
// This fraction of a lease is reserved for the delays of the reading and of the check.
constexpr int kLeasePerReserve = 8;

Failure make_unconfirmed_error() {
  count_event<"client.lease_unconfirmed">();
  return make_error(ErrorCode::kLeaseUnconfirmed);
}

}  // namespace

const ClockWitnesses::Reading* ClockWitnesses::Witness::find_reading(Instant time) const {
  const auto next = std::ranges::lower_bound(readings, time, {}, &Reading::receive_time);
  return next == readings.begin() ? nullptr : &*std::prev(next);
}

bool ClockWitnesses::is_slow(const Witness& witness) const {
  return router_.get_maps().get_slow_servers().is_slow(witness.server, runtime_.get_time());
}

// A server on the client's machine stops with it. That does no harm only if the whole cluster does.
bool ClockWitnesses::record_machine(ServerId server, const proto::ShardReply& reply) {
  if (reply.machine_id() != runtime_.get_machine_id()) {
    if (!std::exchange(has_seen_other_machine_, true)) witnesses_.clear();
    return true;
  }
  if (has_seen_other_machine_) return false;
  if (has_seen_local_majority_) return true;
  local_servers_.insert(server);
  const std::vector<ServerId> members = list_voters(router_.get_maps().get_map()->shards(reply.shard()));
  const auto is_local = [this](uint32_t member) { return local_servers_.contains(ServerId{member}); };
  has_seen_local_majority_ = 2 * std::ranges::count_if(members, is_local) > std::ssize(members);
  return has_seen_local_majority_;
}

void ClockWitnesses::record_reply(ServerId server, Instant request_time, const proto::ShardReply& reply) {
  if (!record_machine(server, reply)) {
    discovery_shard_ = ShardId{reply.shard()};
    return;
  }
  discovery_shard_.reset();
  const Instant now = runtime_.get_time();
  Witness& witness = witnesses_[ShardId{reply.shard()}];
  std::deque<Reading>& readings = witness.readings;
  if (witness.term != reply.term()) witness = {.term = reply.term(), .server = server};
  witness.reply_time = now;
  if (!reply.may_be_outdated()) {
    witness.request_time = request_time;
    witness.clock_ns = reply.clock_ns();
  }
  if (!readings.empty() && now < readings.back().receive_time + kReadingInterval) return;
  readings.push_back({now, reply.clock_ns()});
  while (readings.front().receive_time + kReadingLifetime < now) readings.pop_front();
}

// Contacts each member of discovery_shard_ through one shard that prefers it as the leader.
void ClockWitnesses::start_discovery() {
  if (!discovery_shard_ || !discovery_.empty()) return;
  const ClusterMapHandle map = router_.get_maps().get_map();
  for (const uint32_t member : list_voters(map->shards(*discovery_shard_))) {
    const auto shard = std::ranges::find_if(map->shards(), [member](const proto::ShardRecord& record) {
      return get_shard_server(record) == member && !is_abandoned(record);
    });
    if (shard != map->shards().end()) discovery_.spawn(request_reading(ShardId{shard->id()}));
  }
}

Task<> ClockWitnesses::request_reading(ShardId shard) {
  ShardCall call = router_.make_call(kCheckTimeout);
  call.request.mutable_ping();
  std::ignore = co_await router_.call_shard(shard, call);
}

Instant ClockWitnesses::compute_use_deadline(Instant request_time, Instant expiry) {
  std::erase_if(witnesses_, [&](const auto& item) { return item.second.reply_time + kReadingLifetime < request_time; });
  const Duration duration = expiry - request_time;
  const Duration budget = duration - duration / kLeasePerReserve;
  Duration reading_age = budget;
  for (const auto& [shard, witness] : witnesses_) {
    const Reading* reading = witness.find_reading(request_time);
    if (reading != nullptr) reading_age = std::min(reading_age, request_time - reading->receive_time);
    if (reading_age <= kReadingInterval) break;
  }
  return request_time + (budget - reading_age) / 2;
}

std::optional<int64_t> ClockWitnesses::compute_clock_limit(const Witness& witness, const LeaseUse& use,
                                                           Duration delay) {
  const Reading* reading = witness.find_reading(use.request_time);
  const Duration remainder = use.expiry - use.use_time;
  if (reading == nullptr || runtime_.get_time() + delay >= reading->receive_time + remainder) return std::nullopt;
  return reading->clock_ns + remainder.count();
}

std::optional<int64_t> ClockWitnesses::compute_chained_clock_limit(const Witness& witness, const LeaseUse& use,
                                                                   Duration delay) {
  for (const auto& [shard, first] : witnesses_) {
    if (first.request_time <= std::max(use.request_time, witness.readings.front().receive_time)) continue;
    const Reading* start = first.find_reading(use.request_time);
    if (start == nullptr) continue;
    const LeaseUse remaining_use{first.request_time, use.expiry - Duration(first.clock_ns - start->clock_ns),
                                 use.use_time};
    if (const auto limit_ns = compute_clock_limit(witness, remaining_use, delay)) {
      count_event<"client.clock_check_chained">();
      return limit_ns;
    }
  }
  return std::nullopt;
}

Task<Status> ClockWitnesses::confirm_leases(LeaseUse& use) {
  if (!use.is_pending()) co_return Status();
  // The witness that has answered last is the most likely to answer again.
  ShardCall call = router_.make_call(kCheckTimeout);
  std::optional<ShardId> selected_shard;
  std::pair best_rank(false, Instant::min());
  for (const auto& [shard, witness] : witnesses_) {
    const std::pair rank(!is_slow(witness), witness.reply_time);
    if (rank <= best_rank) continue;
    const std::optional<int64_t> limit_ns = compute_clock_limit(witness, use, 0ns);
    if (!limit_ns) continue;
    selected_shard = shard;
    best_rank = rank;
    call.request.set_clock_limit_term(witness.term);
    call.request.set_clock_limit_ns(*limit_ns);
  }
  if (!selected_shard) co_return make_unconfirmed_error();
  count_event<"client.clock_check_sent_alone">();
  call.request.mutable_ping();
  if (!co_await router_.call_shard(*selected_shard, call)) {
    witnesses_.erase(*selected_shard);
    co_return make_unconfirmed_error();
  }
  use = {};
  co_return Status();
}

Task<ShardResult> ClockWitnesses::call_and_confirm(LeaseUse* use, ShardId shard, ShardCall& call,
                                                   Task<ShardResult> send) {
  if (use == nullptr || !use->is_pending()) return send;
  return call_with_pending_use(*use, shard, call, std::move(send));
}

Task<ShardResult> ClockWitnesses::call_with_pending_use(LeaseUse& use, ShardId shard, ShardCall& call,
                                                        Task<ShardResult> send) {
  // An upload can outlast the clock limit, and would then be sent twice.
  const auto witness = call.payload.size() > kMetadataPayloadBytes ? witnesses_.end() : witnesses_.find(shard);
  const Duration delay = (use.expiry - use.request_time) / kLeasePerReserve / 2;
  std::optional<int64_t> limit_ns;
  if (witness != witnesses_.end() && !is_slow(witness->second)) {
    limit_ns = compute_clock_limit(witness->second, use, delay);
    if (!limit_ns) limit_ns = compute_chained_clock_limit(witness->second, use, delay);
  }
  if (limit_ns) {
    count_event<"client.clock_check_sent_with_request">();
    call.request.set_clock_limit_term(witness->second.term);
    call.request.set_clock_limit_ns(*limit_ns);
    ShardResult reply = co_await send;
    if (!call.request.has_clock_limit_ns()) use = {};
    if (!has_error(reply, ErrorCode::kLeaseUnconfirmed)) co_return reply;
    witnesses_.erase(shard);
    co_return make_unconfirmed_error();
  }
  if (call.delivery != Delivery::kIdempotent) {
    HLFS_CO_TRY(co_await confirm_leases(use));
    co_return co_await send;
  }
  std::optional<ShardResult> reply;
  TaskScope read;
  read.spawn(store_result(std::move(send), reply));
  HLFS_CO_TRY(co_await confirm_leases(use));
  co_await read.wait_until_empty();
  co_return std::move(*reply);
}

}  // namespace hlfs
