#include "admin/cluster_status.h"

#include <algorithm>

#include "admin/health_check.h"
#include "cluster/map_queries.h"
#include "cluster/status_queries.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumReasonCount = 5;

std::string get_server_state(const proto::ServerRecord& server, bool is_up) {
  if (!is_up) return server.is_failed() ? "failed" : "down";
  if (server.membership() == proto::MEMBERSHIP_JOINING) return "joining";
  return server.membership() == proto::MEMBERSHIP_REMOVING ? "removing" : "up";
}

ServerSummary summarize_server(const proto::ServerRecord& server, const proto::ServerStatus* status,
                               const LeaderView& leader) {
  ServerSummary summary{.id = ServerId{server.id()},
                        .state = get_server_state(server, status != nullptr),
                        .address = server.address(),
                        .failure_domain = server.failure_domain(),
                        .weight = server.weight()};
  if (leader.report != nullptr) {
    summary.file_count = leader.report->state().file_count();
    summary.data_bytes = leader.report->state().data_bytes();
  }
  if (status != nullptr) {
    summary.capacity_bytes = status->capacity_bytes();
    summary.available_bytes = status->available_bytes();
    summary.replica_count = status->replicas_size();
  }
  return summary;
}

void add_shard_progress(const proto::ShardReport& report, RebalanceStatus& status) {
  const proto::ShardState& state = report.state();
  const int64_t remaining_count = state.layout_misplaced_count();
  status.remaining_file_count += remaining_count;
  if (state.file_count() > 0) status.remaining_bytes += remaining_count * (state.data_bytes() / state.file_count());
  if (state.adopted_epoch() != status.epoch) return;
  status.moved_file_count += state.moved_file_count();
  status.moved_bytes += state.moved_bytes();
}

}  // namespace

StatusIndex index_statuses(const ClusterSnapshot& snapshot) {
  StatusIndex statuses;
  for (const Result<proto::ServerStatus>& status : snapshot.servers) statuses.push_back(status ? &*status : nullptr);
  return statuses;
}

std::string describe_map_work(const proto::ClusterMap& map) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.membership() == proto::MEMBERSHIP_JOINING) return fmt::format("server {} is joining", server.id());
    if (server.membership() == proto::MEMBERSHIP_REMOVING) return fmt::format("server {} is draining", server.id());
  }
  const auto moving_count = std::ranges::count_if(list_groups(map), &proto::ShardRecord::is_moving);
  return moving_count == 0 ? "" : fmt::format("the replicas of {} groups are moving", moving_count);
}

RebalanceStatus summarize_rebalance(const ClusterSnapshot& snapshot) {
  const proto::ClusterMap& map = *snapshot.map;
  const StatusIndex statuses = index_statuses(snapshot);
  RebalanceStatus status{.epoch = LayoutEpoch{static_cast<uint32_t>(map.tables_size())},
                         .limit_bytes_per_second = map.rebalance().bytes_per_second()};
  status.moving_group_count = std::ranges::count_if(list_groups(map), &proto::ShardRecord::is_moving);
  for (const proto::ShardRecord& shard : map.shards()) {
    const LeaderView leader = find_leader(shard, statuses);
    if (leader.report != nullptr) add_shard_progress(*leader.report, status);
    if (has_finished_layout_work(map, leader)) continue;
    ++status.unfinished_shard_count;
    const std::string reason = leader.report == nullptr ? "no leader answers" : leader.report->blocked_reason();
    if (!reason.empty() && status.blocked_reasons.size() < kMaximumReasonCount) {
      status.blocked_reasons.push_back(fmt::format("shard {}: {}", shard.id(), reason));
    }
  }
  if (status.unfinished_shard_count == 0 && describe_map_work(map).empty()) {
    status.state = "idle";
    status.eta_seconds = 0;
  } else {
    status.state = map.rebalance().is_paused() ? "paused" : "running";
  }
  return status;
}

void estimate_rates(RebalanceStatus& status, const RebalanceStatus& earlier, Duration elapsed) {
  if (status.state != "running" || status.epoch != earlier.epoch || elapsed <= 0s) return;
  if (status.moved_file_count <= earlier.moved_file_count || status.moved_bytes < earlier.moved_bytes) return;
  status.files_per_second =
      static_cast<double>(status.moved_file_count - earlier.moved_file_count) / to_seconds(elapsed);
  status.bytes_per_second = static_cast<double>(status.moved_bytes - earlier.moved_bytes) / to_seconds(elapsed);
  status.eta_seconds = static_cast<double>(status.remaining_file_count) / status.files_per_second;
}

ClusterStatus summarize_cluster(const ClusterSnapshot& snapshot) {
  const proto::ClusterMap& map = *snapshot.map;
  const StatusIndex statuses = index_statuses(snapshot);
  ClusterStatus status{.is_serving = true, .map_version = map.version(), .rebalance = summarize_rebalance(snapshot)};
  for (const proto::ServerRecord& server : map.servers()) {
    const proto::ShardRecord& shard = map.shards(server.id());
    const LeaderView leader = find_leader(shard, statuses);
    const bool is_ready = leader.report != nullptr && (shard.id() != 0 || leader.report->state().has_root());
    if (!is_ready && (!shard.needs_bootstrap() || map.tables().empty())) status.is_serving = false;
    if (!is_removed(server)) status.servers.push_back(summarize_server(server, statuses[server.id()], leader));
  }
  status.problems = find_problems(snapshot);
  status.is_healthy = status.is_serving && std::ranges::all_of(status.problems, &Problem::is_warning);
  return status;
}

}  // namespace hlfs
