#include "routing/leader_tracker.h"

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

// The other members are probed at this interval while a request has been unanswered for at least as long.
constexpr Duration kProbeInterval = 200ms;
// The same for the requests of a rebalance that wait for transfers, which take seconds without any fault.
constexpr Duration kTransferProbeInterval = 3s;
constexpr Duration kMapRefreshDelay = 1s;
// A guess that names a slow server is used for this long. It exceeds the delay of the retry after a redirect.
constexpr Duration kSlowLeaderGuessLifetime = 250ms;

// The leader confirms the other replies itself, usually by the commitment of the request's log entry.
bool is_read(const proto::ShardRequest& request) {
  return request.operation_case() <= proto::ShardRequest::kAcquireRange && !request.has_request_id() &&
         (!request.has_ping() || request.has_clock_limit_ns()) && !request.has_release_lease();
}

bool awaits_background_transfer(const proto::ShardRequest& request) {
  return request.has_precopy_blobs() || (request.stage_rows().is_throttled() && !request.stage_rows().is_urgent());
}

bool has_server(const proto::ClusterMap& map, uint32_t server) {
  return server < static_cast<uint32_t>(map.servers_size());
}

ServerId get_host(const proto::ShardRecord& group, size_t index) {
  const std::vector<ServerId> hosts = list_hosts(group);
  return hosts[index % hosts.size()];
}

}  // namespace

Task<Status> LeaderTracker::send_request(proto::ShardRequest& request, proto::ShardReply& reply,
                                         const CallOptions& options) {
  const ShardId shard{request.shard()};
  const ClusterMapHandle map = maps_.get_map();
  if (shard >= static_cast<uint32_t>(map->shards_size()) || map->shards(shard).members().empty()) {
    std::ignore = co_await maps_.refresh_map();
    co_return make_error(ErrorCode::kUnreachable, "map version {} has no shard {}", map->version(), shard);
  }
  ShardState& state = shards_[shard];
  Attempt attempt;
  attempt.server = select_server(map->shards(shard), state);
  attempt.start_time = runtime_.get_time();
  attempt.progress_time = options.progress_time;
  attempt.awaits_transfer = awaits_background_transfer(request);
  state.attempts.push_back(attempt);
  if (!std::exchange(state.is_watched, true)) tasks_.spawn(watch_attempts(shard));

  Attestations attestations;
  if (is_read(request))
    attestations = attestations_.request_attestations(map->shards(shard), attempt.server, request.client_id());
  request.clear_attesting_followers();
  for (const auto& attestation : attestations) request.add_attesting_followers(attestation.follower);

  std::optional<Status> result;
  TaskScope scope;
  const Address& address = map->servers(attempt.server).address();
  scope.spawn(store_result(rpc_.call_into(address, kShardMethod, request, reply, options), result, &attempt.finished));
  if (!result) co_await attempt.finished.wait();
  if (!result) co_return make_error(ErrorCode::kInterrupted, "shard {} has a new leader", shard);
  if (!*result) {
    record_failure(shard, attempt.server, result->error());
    co_return std::move(*result);
  }
  state.leader = state.replying_server = attempt.server;
  state.guess_time = runtime_.get_time();
  if (reply.map_version() > maps_.get_map()->version()) maps_.start_refresh(address);
  attempt.unlink();
  if (reply_hook_) co_await reply_hook_();
  if (!attestations.empty() && reply.needs_attestation()) {
    const Instant now = runtime_.get_time();
    HLFS_CO_TRY(co_await confirm_term(shard, reply.term(), std::move(attestations), now - attempt.start_time,
                                      std::max<Duration>(options.timeout - (now - attempt.get_progress_time()), 1ms)));
  }
  if (observe_reply_) observe_reply_(attempt.server, attempt.start_time, reply);
  co_return Status{};
}

ServerId LeaderTracker::select_server(const proto::ShardRecord& group, ShardState& state) {
  const ServerId guess = state.leader ? *state.leader : get_host(group, state.next_member_index);
  const Instant now = runtime_.get_time();
  const auto get_expiry = [&](ServerId server) { return maps_.get_slow_servers().get_expiry(server, now); };
  const Instant expiry = get_expiry(guess);
  if (std::min(now, expiry) <= state.guess_time + kSlowLeaderGuessLifetime) return guess;
  // A transfer prefers the members in this order too. Any other member redirects.
  const ServerId member = std::ranges::min(list_hosts(group), {}, get_expiry);
  if (get_expiry(member) >= std::min(now, expiry)) return guess;
  count_event<"routing.slow_server_bypassed">();
  state.leader = member;
  state.guess_time = now;
  return member;
}

// Succeeds if `shard` had no leader after that of `term` when `attestations` were requested.
Task<Status> LeaderTracker::confirm_term(ShardId shard, Term term, Attestations attestations, Duration reply_latency,
                                         Duration timeout) {
  const Instant request_time = runtime_.get_time() - reply_latency;
  const Instant deadline = runtime_.get_time() + std::min(reply_latency + attestations_.get_grace_period(), timeout);
  bool is_attested = true;
  for (const auto& attestation : attestations) {
    const Duration attestation_timeout = std::max<Duration>(deadline - runtime_.get_time(), 0s);
    if (co_await run_with_timeout(runtime_, attestation_timeout, attestation.term.get_value()) == term) continue;
    attestations_.record_miss(attestation.follower, runtime_.get_time() - request_time);
    is_attested = false;
  }
  if (is_attested) co_return Status{};
  count_event<"routing.attestation_missed">();
  proto::ShardRequest request;
  request.set_shard(shard);
  request.mutable_ping()->set_confirms_term(true);
  proto::ShardReply reply;
  if (co_await send_request(request, reply, {.timeout = timeout}) && reply.term() == term) co_return Status{};
  count_event<"routing.unconfirmed_reply_dropped">();
  co_return make_error(ErrorCode::kInterrupted, "no majority of shard {} has confirmed term {}", shard, term);
}

void LeaderTracker::record_failure(ShardId shard, ServerId server, const Error& error) {
  if (error.code == ErrorCode::kOverloaded) return;
  ShardState& state = shards_[shard];
  const proto::ClusterMap& map = *maps_.get_map();
  const std::vector<ServerId> members = list_hosts(map.shards(shard));
  if (state.leader.value_or(server) != server) return;  // Another request has already found a better guess.
  state.leader.reset();
  state.guess_time = runtime_.get_time();
  state.next_member_index = std::ranges::find(members, server) - members.begin() + 1;
  if (error.code == ErrorCode::kNotLeader && error.redirect && has_server(map, error.redirect->target) &&
      error.redirect->target != server) {
    state.leader = ServerId{error.redirect->target};
  } else if (runtime_.get_time() >= state.next_refresh_time) {
    // The shard may have other members by now.
    state.next_refresh_time = runtime_.get_time() + kProbeInterval;
    maps_.start_refresh(std::nullopt);
  }
}

const LeaderTracker::Attempt* LeaderTracker::find_unanswered_attempt(ShardState& state) {
  const Instant now = runtime_.get_time();
  const std::optional<ServerId> replying_server = std::exchange(state.replying_server, {});
  for (const Attempt& attempt : state.attempts) {
    if (now - attempt.start_time < kProbeInterval) break;
    const bool has_progress = attempt.get_progress_time() > std::max(attempt.start_time, now - kProgressTimeout);
    if (has_progress || attempt.server == replying_server) continue;
    if (!attempt.awaits_transfer) return &attempt;
    if (now < std::max(attempt.start_time, state.transfer_probe_time) + kTransferProbeInterval) continue;
    state.transfer_probe_time = now;
    return &attempt;
  }
  return nullptr;
}

Task<> LeaderTracker::watch_attempts(ShardId shard) {
  ShardState& state = shards_[shard];
  while (!state.attempts.empty()) {
    co_await sleep_for(runtime_, kProbeInterval);
    const Attempt* const attempt = find_unanswered_attempt(state);
    if (attempt == nullptr) continue;
    // The new leader may be a member that only a newer map names.
    if (runtime_.get_time() - attempt->start_time >= kMapRefreshDelay) maps_.start_refresh(std::nullopt);
    const ServerId unresponsive_server = attempt->server;
    const ClusterMapHandle map = maps_.get_map();
    for (const ServerId member : list_hosts(map->shards(shard))) {
      if (member != unresponsive_server) tasks_.spawn(probe_member(shard, member));
    }
  }
  state.is_watched = false;
}

Task<> LeaderTracker::probe_member(ShardId shard, ServerId server) {
  ShardState& state = shards_[shard];
  if (!state.probed_members.insert(server).second) co_return;
  const ScopeGuard registration([&state, server] { state.probed_members.erase(server); });
  const ScopeGuard slot = co_await probe_slots_.acquire();
  if (state.attempts.empty()) co_return;
  proto::ShardRequest request;
  request.set_shard(shard);
  request.mutable_ping()->set_confirms_term(true);
  const Address address = maps_.get_map()->servers(server).address();
  if (!co_await rpc_.call(address, kShardMethod, request, {.timeout = 5 * kProbeInterval})) co_return;
  state.leader = server;
  state.guess_time = runtime_.get_time();
  for (Attempt& attempt : state.attempts) {
    if (attempt.server == server) continue;
    count_event<"routing.request_interrupted_by_new_leader">();
    if (state.guess_time - attempt.start_time >= kProbeInterval)
      maps_.get_slow_servers().record_report(attempt.server, state.guess_time);
    attempt.finished.notify_all();
  }
}

}  // namespace hlfs
