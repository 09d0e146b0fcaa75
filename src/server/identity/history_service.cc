#include "identity/history_service.h"

#include <spdlog/spdlog.h>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "proto/command.pb.h"

namespace hlfs {
namespace {

// A copy that lacks only the writes of the last such interval is not recognized.
constexpr Duration kWitnessInterval = 100ms;

// Returns the replicas that have had neither a leader nor an entry.
std::vector<ShardId> list_unused_replicas(const ReplicaHost& host) {
  std::vector<ShardId> shards = host.list_replicas();
  std::erase_if(shards, [&host](ShardId shard) {
    const proto::ReplicaStatus status = host.get_status(shard).value();
    return status.has_leader() || status.last_written().index() > 0;
  });
  return shards;
}

}  // namespace

Task<Status> HistoryService::start(bool awaits_confirmation) {
  identity_.compare_with_witness(host_.get_initial_log_sequence());
  const ClusterMapHandle map = identity_.get_stored_map();
  const bool is_changing = map->history_id() != 0 && (map->history_id() != identity_.get_history_id() ||
                                                      map->history_id() == identity_.get_restore_plan().history_id());
  if (is_changing) {
    count_event<"server.history_change_resumed">();
    HLFS_CO_TRY(co_await enter_history(map));
  } else {
    const bool is_pending = identity_.get_pending_history_id() != 0;
    awaits_confirmation_ = awaits_confirmation && !identity_.is_restored();
    if (is_pending || identity_.is_restored() || awaits_confirmation_) co_await host_.suspend_replicas();
    if (identity_.is_restored()) {
      proto::RestorePlan plan;
      for (const ShardId shard : identity_.get_current_shards()) plan.add_current_shards(shard);
      HLFS_CO_TRY(co_await host_.apply_restore_plan(std::move(plan)));
    }
    if (!is_pending && !awaits_confirmation_) host_.resume_replicas();
    handlers_.on_history_started();
  }
  tasks_.spawn(follow_history());
  co_return Status();
}

Task<> HistoryService::confirm_map() {
  const ScopeGuard lock = co_await change_mutex_.acquire();
  if (!std::exchange(awaits_confirmation_, false) || identity_.get_pending_history_id() != 0 || is_excluded_) co_return;
  // A new supervisor gives the resumed replicas their placements.
  handlers_.on_history_ended();
  host_.resume_replicas();
  handlers_.on_history_started();
}

Task<> HistoryService::follow_history() {
  for (;; co_await sleep_for(runtime_, runtime_.align_delay(kWitnessInterval))) {
    const ScopeGuard lock = co_await change_mutex_.acquire();
    if (maps_.get_successor_map() && !is_excluded_) co_await leave_abandoned_history();
    // The command may have ended after its commit.
    if (identity_.get_restore_plan().history_id() != 0) maps_.start_refresh(std::nullopt);
    if (identity_.awaits_leader() && host_.knows_leader()) identity_.record_leader_contact(list_unused_replicas(host_));
    co_await identity_.update_witness(host_.get_durable_log_sequence(), runtime_.get_wall_time());
  }
}

Task<> HistoryService::leave_abandoned_history() {
  const ClusterMapHandle map = maps_.get_successor_map();
  const proto::ServerRecord* record = find_server(*map, *identity_.get_server_id());
  const proto::ServerRecord* former_record = find_server(*maps_.get_map(), *identity_.get_server_id());
  if (record != nullptr && (former_record == nullptr || former_record->address() == record->address())) {
    if (const Status status = co_await enter_history(map); !status) handlers_.on_failure(status.error());
    co_return;
  }
  count_event<"server.excluded_by_restore">();
  spdlog::error(
      "the cluster was restored to a time before this server joined (history {:016x}). To use the server again, empty "
      "its directories, restart it and run `hlfs cluster join`",
      map->history_id());
  is_excluded_ = true;
  identity_.record_abandonment(map->history_id());
  co_await host_.suspend_replicas();
}

// Storing the map decides the change. Each later step is idempotent.
Task<Status> HistoryService::enter_history(ClusterMapHandle map) {
  handlers_.on_history_ended();
  co_await host_.suspend_replicas();
  HLFS_CO_TRY(co_await identity_.store_map(map));
  HLFS_CO_TRY(maps_.replace_map(*map));
  const bool has_plan = identity_.get_restore_plan().history_id() == map->history_id();
  // The new history gives these ids to other shards.
  for (const ShardId shard : host_.list_replicas()) {
    if (shard != kMapShard && std::cmp_greater_equal(shard.value, map->shards_size())) {
      HLFS_CO_TRY(host_.discard_replica(shard));
    }
  }
  if (has_plan) {
    count_event<"server.restore_plan_applied">();
    HLFS_CO_TRY(co_await host_.apply_restore_plan(identity_.get_restore_plan()));
  } else {
    count_event<"server.abandoned_history_discarded">();
    spdlog::warn("a restore has abandoned history {:016x} of this data directory; quarantining its rows",
                 identity_.get_history_id());
    co_await host_.discard_rows();
  }
  HLFS_CO_TRY(co_await identity_.finish_history_change());
  spdlog::info("continuing in history {:016x}", map->history_id());
  is_excluded_ = awaits_confirmation_ = false;
  host_.resume_replicas();
  handlers_.on_history_started();
  co_return Status();
}

proto::RestoreReply HistoryService::describe_logs(uint64_t known_map_version) const {
  proto::RestoreReply reply;
  reply.set_has_server_id(true);
  *reply.mutable_map() = *maps_.get_map();
  for (proto::LogSummary& log : host_.summarize_logs()) {
    // A shard may have acted on a map whose commitment no copy records.
    proto::Command command;
    proto::ClusterMap logged_map;
    if (command.ParseFromString(log.last_command()) && command.writes_size() == 1 &&
        logged_map.ParseFromString(command.writes(0).value()) && logged_map.version() > reply.map().version() &&
        get_history_id(logged_map) == get_history_id(reply.map())) {
      *reply.mutable_map() = std::move(logged_map);
    }
    log.clear_last_command();
    *reply.add_logs() = std::move(log);
  }
  if (reply.map().version() <= known_map_version) reply.clear_map();
  return reply;
}

Task<Result<proto::RestoreReply>> HistoryService::handle_restore(proto::RestoreRequest request) {
  const ScopeGuard lock = co_await change_mutex_.acquire();
  if (request.has_map() && request.history_id() == identity_.get_history_id()) co_return proto::RestoreReply();
  if (request.recipient() != *identity_.get_server_id() || request.base_history_id() != identity_.get_history_id()) {
    co_return make_error(
        ErrorCode::kConflict, "the data directory is that of server {} in history {:016x}, not of server {} in {:016x}",
        *identity_.get_server_id(), identity_.get_history_id(), request.recipient(), request.base_history_id());
  }
  if (request.step_case() == proto::RestoreRequest::STEP_NOT_SET) {
    HLFS_CO_TRY(co_await identity_.store_pending_history_id(request.history_id()));
    co_await host_.suspend_replicas();
    co_return describe_logs(request.known_map_version());
  }
  if (request.history_id() != identity_.get_pending_history_id()) {
    co_return make_error(ErrorCode::kExists, "another `hlfs cluster restore` has started meanwhile");
  }
  if (request.has_blob_query()) {
    co_await host_.suspend_replicas();
    proto::RestoreReply reply;
    HLFS_CO_TRY_ASSIGN(*reply.mutable_blob_query(), co_await host_.query_blobs(request.blob_query()));
    co_return reply;
  }
  if (request.has_plan()) {
    HLFS_CO_TRY(co_await identity_.store_restore_plan(request.plan()));
  } else if (const Status status = co_await enter_history(std::make_shared<proto::ClusterMap>(request.map()));
             !status) {
    handlers_.on_failure(status.error());
    co_return Failure(status.error());
  }
  co_return proto::RestoreReply();
}

}  // namespace hlfs
