#include "map_service/map_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "common/check.h"
#include "map_service/precopy_plan.h"

namespace hlfs {
namespace {

constexpr std::string_view kMapKey = "map";
// After a change of the map, the interval between rounds of polls grows from this to ClusterOptions::poll_interval.
constexpr Duration kMinimumRoundInterval = 10ms;
// A round does not wait longer than this for a slow server, whose answer counts in a later round.
constexpr Duration kRoundTimeout = 200ms;
// A precopy doubles the rate of polls at most: each of these rounds polls this part of maximum_poll_count.
constexpr int kPrecopyRoundsPerPollInterval = 4;

void log_server_changes(const proto::ClusterMap& previous, const proto::ClusterMap& next) {
  for (const proto::ServerRecord& server : previous.servers()) {
    const proto::ServerRecord& changed = next.servers(server.id());
    if (changed.is_failed() && !server.is_failed()) spdlog::warn("server {} is down and is replaced", server.id());
    if (server.is_failed() && !changed.is_failed()) spdlog::info("server {} has returned", server.id());
    if (is_removed(changed) && !is_removed(server)) spdlog::info("server {} is removed", server.id());
  }
  if (next.precopy_version() == next.version()) {
    spdlog::info("the precopy for layout epoch {} begins", next.planned_table().epoch());
  }
  if (next.tables_size() > previous.tables_size()) spdlog::info("layout epoch {} begins", next.tables_size());
}

}  // namespace

proto::ClusterMap read_logged_map(const KeyValueReader& rows, const RowOverlay& unapplied_writes) {
  const auto write = unapplied_writes.find(std::string(kMapKey));
  const std::optional<std::string> row = write != unapplied_writes.end() ? write->second : rows.get(kMapKey);
  proto::ClusterMap map;
  HLFS_CHECK(!row || map.ParseFromString(*row), "the row of the cluster map does not parse");
  return map;
}

void install_replicated_map(const KeyValueReader& rows, MapCache& maps) {
  if (proto::ClusterMap map = read_logged_map(rows, {}); map.version() > 0) maps.install_map(std::move(map));
}

MapService::MapService(Runtime& runtime, Leadership& leadership, RpcEndpoint& rpc, MapCache& maps,
                       MapDistributor& distributor, const ClusterOptions& options)
    : runtime_(runtime), leadership_(leadership), rpc_(rpc), maps_(maps), distributor_(distributor), options_(options) {
  install_replicated_map(leadership.get_rows(), maps);
  for (const proto::ServerRecord& server : maps.get_map()->servers()) {
    servers_.emplace_back().downtime_correction = std::chrono::milliseconds(server.downtime_ms());
  }
  snapshots_.emplace(runtime, rpc, maps, options, std::bind_front(&MapService::update_map, this));
  tasks_.spawn(supervise_servers());
}

Task<> MapService::supervise_servers() {
  co_await sleep_for(runtime_, 0s);
  while (maps_.get_map()->version() == 0) co_await maps_.wait_for_change();
  Duration interval = kMinimumRoundInterval;
  for (;;) {
    const uint64_t version = maps_.get_map()->version();
    start_polls();
    if (running_poll_count_ > 0) co_await wait_with_timeout(runtime_, polls_finished_, kRoundTimeout);
    const Status status = co_await update_map([this](proto::ClusterMap& map) {
      if (map.creation_id() == 0) {
        map.set_creation_id(std::max<uint64_t>(runtime_.generate_random(), 1));
        map.set_creation_version(map.version());
      }
      advance_map(map, get_observations(), options_);
      return Status();
    });
    if (!status) spdlog::error("cannot change the cluster map: {}", describe_error(status.error()));
    if (maps_.get_map()->version() == version) co_await wait_with_timeout(runtime_, map_changed_, interval);
    const int round_count = maps_.get_map()->has_planned_table() ? kPrecopyRoundsPerPollInterval : 1;
    interval = std::min(interval * 5 / 4, options_.poll_interval / round_count);
    if (maps_.get_map()->version() == version) continue;
    // The pause lets the broadcast arrive, and bounds the rate of versions that every server must store.
    interval = kMinimumRoundInterval;
    co_await sleep_for(runtime_, interval + maps_.get_map()->servers_size() * 250us);
  }
}

// Polls the servers that take part in a transition, and in turn a bounded number of the others.
void MapService::start_polls() {
  const ClusterMapHandle map = maps_.get_map();
  servers_.resize(map->servers_size());
  for (const proto::ShardRecord* group : list_groups(*map)) {
    if (!group->needs_bootstrap() && !group->is_moving() && !is_draining(*group)) continue;
    for (const ServerId id : list_hosts(*group)) start_poll(id);
  }
  if (map->has_planned_table()) start_precopy_polls(*map);
  if (runtime_.get_time() < next_idle_poll_time_) return;
  next_idle_poll_time_ = runtime_.get_time() + options_.poll_interval;
  for (const proto::ServerRecord& server : map->servers()) {
    const bool may_change_state = server.is_failed() != servers_[server.id()].first_failure_time.has_value();
    if (may_change_state && !is_removed(server)) start_poll(ServerId{server.id()});
  }
  for (int count = 0; count < std::min(map->servers_size(), options_.maximum_poll_count); ++count) {
    const uint32_t id = next_idle_server_++ % servers_.size();
    if (!is_removed(map->servers(id))) start_poll(ServerId{id});
  }
}

// The turn of an idle server comes every few seconds in a large cluster, which would delay the planned table.
void MapService::start_precopy_polls(const proto::ClusterMap& map) {
  if (runtime_.get_time() < next_precopy_poll_time_) return;
  next_precopy_poll_time_ = runtime_.get_time() + options_.poll_interval / kPrecopyRoundsPerPollInterval;
  StatusIndex statuses;
  for (const ServerState& server : servers_) statuses.push_back(server.status ? &*server.status : nullptr);
  std::set<ServerId> ids = list_precopying_servers(map, statuses);
  for (int count = 0; !ids.empty() && count * kPrecopyRoundsPerPollInterval < options_.maximum_poll_count; ++count) {
    const auto next = ids.upper_bound(last_precopy_server_);
    last_precopy_server_ = ids.extract(next == ids.end() ? ids.begin() : next).value();
    start_poll(last_precopy_server_);
  }
}

void MapService::start_poll(ServerId id) {
  if (std::exchange(servers_[id].is_being_polled, true)) return;
  ++running_poll_count_;
  tasks_.spawn(poll_server(id));
}

Task<> MapService::poll_server(ServerId id) {
  Result<proto::ServerStatus> status = co_await distributor_.synchronize_server(id, /*includes_reports=*/true);
  ServerState& server = servers_[id];
  if (status && !status->has_no_blob_disk()) {
    server.first_failure_time.reset();
    server.downtime_correction = {};
  } else if (!server.first_failure_time) {
    server.first_failure_time = runtime_.get_time();
  }
  if (!status || !is_bootstrap_blocked(*maps_.get_map(), id, *status)) {
    server.first_blocked_time.reset();
  } else if (!server.first_blocked_time) {
    server.first_blocked_time = runtime_.get_time();
  }
  if (status) {
    server.status = std::move(*status);
    co_await bootstrap_shards(id, server.status->incarnation());
  } else {
    server.status.reset();
  }
  server.is_being_polled = false;
  if (--running_poll_count_ == 0) polls_finished_.notify_all();
}

// The confirmation proves that the bootstrap records were still set after `incarnation` had started. So no server acts
// on a record from an old disk or a delayed message.
Task<> MapService::bootstrap_shards(ServerId id, uint64_t incarnation) {
  const ClusterMapHandle map = maps_.get_map();
  proto::BootstrapRequest request;
  request.set_incarnation(incarnation);
  request.set_recipient(id);
  for (const proto::ShardRecord& shard : map->shards()) {
    if (!shard.needs_bootstrap() || !has_voter(shard, id)) continue;
    request.add_shards(shard.id());
    for (const uint32_t member : list_voters(shard)) {
      const std::optional<Instant> failure_time =
          member < servers_.size() ? servers_[member].first_failure_time : std::nullopt;
      const bool is_unresponsive = failure_time && runtime_.get_time() - *failure_time >= options_.removal_timeout;
      const bool is_skipped = has_block_timed_out(member) && !is_usable(map->servers(member));
      if (is_unresponsive || map->servers(member).is_failed() || is_skipped) {
        request.add_lost_servers(member);
      }
    }
  }
  if (request.shards().empty() || map->map_group().needs_bootstrap() || update_mutex_.get_used_count() > 0) co_return;
  co_await leadership_.confirm_term();
  // The next poll repeats a request that has failed.
  std::ignore = co_await rpc_.call(map->servers(id).address(), kBootstrapShardsMethod, request,
                                   {.timeout = options_.request_timeout});
}

bool MapService::has_block_timed_out(uint32_t id) const {
  const std::optional<Instant> blocked_time = id < servers_.size() ? servers_[id].first_blocked_time : std::nullopt;
  return blocked_time && runtime_.get_time() - *blocked_time >= options_.removal_timeout;
}

Observations MapService::get_observations() {
  servers_.resize(maps_.get_map()->servers_size());
  const Instant now = runtime_.get_time();
  const Duration elapsed_time = now - std::exchange(last_observation_time_, now);
  Observations observations;
  for (const ServerState& server : servers_) {
    observations.statuses.push_back(server.status ? &*server.status : nullptr);
    observations.downtimes.push_back(now - server.first_failure_time.value_or(now));
  }
  const bool is_suspended = is_replacement_suspended(*maps_.get_map(), observations);
  for (const proto::ServerRecord& server : maps_.get_map()->servers()) {
    Duration& correction = servers_[server.id()].downtime_correction;
    const Duration downtime = observations.downtimes[server.id()];
    // A suspension only pauses the timeout. If it restarted it, repeated suspensions would prevent any replacement.
    if (is_suspended) correction = std::max(-downtime, correction - std::min(downtime, elapsed_time));
    if (server.is_in_maintenance()) correction = -downtime;
    if (downtime > 0s) observations.downtime_corrections[server.id()] = correction;
    if (has_block_timed_out(server.id())) observations.blocked_servers.insert(server.id());
  }
  return observations;
}

void MapService::handle_change(proto::ChangeClusterRequest request, IncomingCall call) {
  tasks_.spawn(commit_change(std::move(request), std::move(call)));
}

Task<> MapService::commit_change(proto::ChangeClusterRequest request, IncomingCall call) {
  // A refusal and a change without effect are not logged.
  co_await leadership_.confirm_term();
  Task<Status> change =
      request.has_snapshot_change()
          ? snapshots_->apply_change(request.snapshot_change())
          : update_map([&](proto::ClusterMap& map) { return apply_change(map, request, get_observations().statuses); });
  const Status status = co_await change;
  if (!status) {
    call.send_error(status.error());
    co_return;
  }
  proto::ChangeClusterReply reply;
  *reply.mutable_map() = *maps_.get_map();
  call.send_reply(reply);
}

Task<> MapService::send_snapshot_catalog(IncomingCall call) {
  co_await leadership_.confirm_term();
  call.send_reply(maps_.get_map()->snapshot_catalog());
}

// The cached map is the base. It is newer than the row only at the creation of the cluster, and after a forced recovery
// of the map group from an old disk.
Task<Status> MapService::update_map(std::function<Status(proto::ClusterMap&)> change) {
  const ScopeGuard lock = co_await update_mutex_.acquire();
  const ClusterMapHandle previous = maps_.get_map();
  proto::ClusterMap next = *previous;
  next.set_version(previous->version() + 1);
  HLFS_CO_TRY(change(next));
  next.set_version(previous->version());
  if (next.SerializeAsString() == previous->SerializeAsString()) co_return Status();
  next.set_version(previous->version() + 1);

  proto::Command command;
  proto::RowWrite& write = *command.add_writes();
  write.set_key(std::string(kMapKey));
  write.set_value(next.SerializeAsString());
  if (command.ByteSizeLong() > kMaximumCommandBytes) {
    co_return make_error(ErrorCode::kTooLarge, "the cluster map would have {} bytes, and the limit is {}",
                         command.ByteSizeLong(), kMaximumCommandBytes);
  }
  co_await leadership_.wait_until_applied(leadership_.propose(command, Urgency::kImmediate));
  log_server_changes(*previous, next);

  std::vector<ServerId> recipients;
  for (const proto::ServerRecord& server : next.servers()) {
    const proto::ServerRecord* earlier = find_server(*previous, server.id());
    if (!server.is_failed() && (earlier == nullptr || !is_removed(*earlier))) recipients.emplace_back(server.id());
  }
  maps_.install_map(std::move(next));
  distributor_.broadcast_map(recipients, previous->version());
  map_changed_.notify_all();
  co_return Status();
}

}  // namespace hlfs
