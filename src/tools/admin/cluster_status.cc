#include "admin/cluster_status.h"

#include <algorithm>
#include <functional>

#include "admin/health_check.h"
#include "admin/rebalance_progress.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/status_queries.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumReasonCount = 5;

std::string get_server_state(const proto::ServerRecord& server, const proto::ServerStatus* status) {
  if (server.is_failed() && (status == nullptr || status->has_no_blob_disk())) return "failed";
  if (status == nullptr) return "down";
  if (server.membership() == proto::MEMBERSHIP_JOINING) return "joining";
  return server.membership() == proto::MEMBERSHIP_REMOVING ? "removing" : "up";
}

ServerSummary summarize_server(const proto::ClusterMap& map, const StatusIndex& statuses,
                               const proto::ServerRecord& server, const std::vector<ShardId>& shards) {
  const proto::ServerStatus* status = statuses[server.id()];
  ServerSummary summary{.id = ServerId{server.id()},
                        .state = get_server_state(server, status),
                        .is_in_maintenance = server.is_in_maintenance(),
                        .address = server.address(),
                        .failure_domain = server.failure_domain(),
                        .weight = server.weight(),
                        .shards = std::vector<uint32_t>(shards.begin(), shards.end())};
  for (const ShardId shard : shards) {
    const proto::ShardReport* report = find_leader(map.shards(shard), statuses).report;
    if (report == nullptr && !map.shards(shard).needs_bootstrap()) ++summary.uncounted_shard_count;
    if (report == nullptr) continue;
    summary.file_count += report->state().file_count();
    summary.data_bytes += report->state().data_bytes();
  }
  if (status != nullptr) {
    summary.capacity_bytes = status->capacity_bytes();
    summary.available_bytes = status->available_bytes();
    summary.replica_count = status->replicas_size();
    summary.led_shard_count = status->reports_size();
  }
  return summary;
}

void count_exclusions(const proto::ClusterMap& map, const StatusIndex& statuses, std::vector<ServerSummary>& servers) {
  for (const proto::ShardRecord* group : list_groups(map)) {
    const LeaderView leader = find_leader(*group, statuses);
    if (leader.replica == nullptr) continue;
    for (const ServerId id : list_excluded_members(leader)) {
      const auto server = std::ranges::find(servers, id, &ServerSummary::id);
      if (server != servers.end()) ++server->excluded_replica_count;
    }
  }
}

// The roles are those of the leader's configuration, which the map precedes during a move.
std::vector<ServerId> list_blob_holders(const proto::ShardRecord& group, const LeaderView& leader) {
  std::vector<ServerId> holders = list_hosts(group);
  std::erase_if(holders, [&](ServerId id) {
    return contains_id(leader.replica->metadata_members(), id) ||
           (!contains_id(leader.replica->voters(), id) && !contains_id(leader.replica->excluded_learners(), id) &&
            !contains_id(leader.replica->learners(), id));
  });
  return holders;
}

CopyState get_copy_state(const LeaderView& leader, const proto::ServerStatus* server, ServerId holder) {
  const proto::ReplicaStatus* replica = find_replica(server, leader.replica->shard());
  if (replica == nullptr || replica->applied_index() == 0 || server->has_no_blob_disk() ||
      contains_id(leader.replica->new_blob_holders(), holder))
    return CopyState::kAbsent;
  if (replica->missing_blob_count() > 0 && !server->is_full()) return CopyState::kAbsent;
  const bool is_current = contains_id(leader.replica->voters(), holder) && is_caught_up(leader, replica, holder);
  return is_current && !may_lack_blobs(*replica) ? CopyState::kVerified : CopyState::kUnverified;
}

}  // namespace

StatusIndex index_statuses(const ClusterSnapshot& snapshot) {
  StatusIndex statuses;
  for (const Result<proto::ServerStatus>& status : snapshot.servers) statuses.push_back(status ? &*status : nullptr);
  return statuses;
}

std::string get_group_name(const proto::ShardRecord& group) {
  return group.id() == kMapShard ? "the map group" : fmt::format("shard {}", group.id());
}

std::vector<ServerId> list_excluded_members(const LeaderView& leader) {
  std::vector<ServerId> members(leader.replica->excluded_learners().begin(), leader.replica->excluded_learners().end());
  for (const uint32_t voter : leader.replica->passive_voters()) members.emplace_back(voter);
  return members;
}

bool is_caught_up(const LeaderView& leader, const proto::ReplicaStatus* replica, uint32_t member) {
  const auto& followers = leader.replica->followers();
  const auto follower = std::ranges::find(followers, member, &proto::FollowerStatus::server);
  return replica == leader.replica ||
         (replica != nullptr && replica->role() != proto::REPLICA_RECOVERING && follower != followers.end() &&
          follower->is_responsive() && follower->is_caught_up() && replica->last_index() > 0);
}

CopyCount count_available_copies(const proto::ShardRecord& group, const LeaderView& leader, const StatusIndex& statuses,
                                 const std::vector<uint32_t>& stopped_servers) {
  std::vector<ServerId> servers = list_blob_holders(group, leader);
  // A holder that has changed roles with a new one keeps its files until that has them.
  const auto is_new = [&](ServerId id) { return contains_id(leader.replica->new_blob_holders(), id); };
  int64_t former_count = std::min(std::ranges::count_if(servers, is_new),
                                  kBlobCopyCount - std::ranges::count_if(servers, std::not_fn(is_new)));
  for (const ServerId id : list_hosts(group)) {
    const proto::ReplicaStatus* replica = find_replica(statuses[id], group.id());
    if (former_count <= 0 || !contains_id(leader.replica->metadata_members(), id) || replica == nullptr) continue;
    if (contains_id(replica->metadata_members(), id) && !replica->is_removing_blobs()) continue;
    servers.push_back(id);
    --former_count;
  }
  return count_copies(servers, group.members_size(), [&](ServerId id) {
    if (contains_id(stopped_servers, id)) return CopyState::kAbsent;
    return contains_id(leader.replica->metadata_members(), id) ? CopyState::kUnverified
                                                               : get_copy_state(leader, statuses[id], id);
  });
}

std::vector<ServerId> list_unavailable_holders(const proto::ShardRecord& group, const LeaderView& leader,
                                               const StatusIndex& statuses) {
  std::vector<ServerId> holders = list_blob_holders(group, leader);
  std::erase_if(holders, [&](ServerId id) { return statuses[id] != nullptr && !statuses[id]->has_no_blob_disk(); });
  return holders;
}

// While all holders are up, each blob can be fetched or is lost.
bool is_content_unavailable(const proto::ShardRecord& group, const LeaderView& leader, const StatusIndex& statuses) {
  return group.id() != kMapShard && !group.is_drained() && !group.needs_bootstrap() &&
         count_available_copies(group, leader, statuses).possible_count == 0 &&
         !list_unavailable_holders(group, leader, statuses).empty();
}

std::string describe_map_work(const proto::ClusterMap& map) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.membership() == proto::MEMBERSHIP_JOINING) return fmt::format("server {} is joining", server.id());
    if (server.membership() == proto::MEMBERSHIP_REMOVING) return fmt::format("server {} is draining", server.id());
  }
  for (const proto::ShardRecord& shard : map.shards()) {
    if (is_abandoned(shard)) continue;
    if (shard.needs_bootstrap()) return fmt::format("shard {} is being created", shard.id());
    if (shard.lacks_space()) return fmt::format("no server has space for a replica of shard {}", shard.id());
  }
  if (map.has_planned_table()) return "the new servers receive the content of their files";
  const auto moving_count = std::ranges::count_if(list_groups(map), &proto::ShardRecord::is_moving);
  return moving_count == 0 ? "" : fmt::format("the replicas of {} groups are moving", moving_count);
}

RebalanceStatus summarize_rebalance(const ClusterSnapshot& snapshot) {
  const proto::ClusterMap& map = *snapshot.map;
  const StatusIndex statuses = index_statuses(snapshot);
  RebalanceStatus status{.epoch = LayoutEpoch{static_cast<uint32_t>(map.tables_size())},
                         .limit_bytes_per_second = map.rebalance().bytes_per_second()};
  status.moving_group_count = std::ranges::count_if(list_groups(map), &proto::ShardRecord::is_moving);
  std::vector<const proto::ShardReport*> reports;
  for (const proto::ShardRecord& shard : map.shards()) {
    if (is_abandoned(shard)) continue;
    const LeaderView leader = find_leader(shard, statuses);
    if (leader.report != nullptr) reports.push_back(leader.report);
    if (has_finished_layout_work(map, leader) && (!map.has_planned_table() || has_finished_precopy(map, leader))) {
      continue;
    }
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
  summarize_progress(map, reports, status);
  return status;
}

void estimate_rates(RebalanceStatus& status, const RebalanceStatus& earlier, Duration elapsed) {
  if (status.state != "running" || status.epoch != earlier.epoch || elapsed <= 0s) return;
  if (status.is_precopying && status.precopied_bytes > earlier.precopied_bytes) {
    status.bytes_per_second =
        static_cast<double>(status.precopied_bytes - earlier.precopied_bytes) / to_seconds(elapsed);
  }
  if (status.moved_file_count <= earlier.moved_file_count || status.moved_bytes < earlier.moved_bytes) return;
  status.files_per_second =
      static_cast<double>(status.moved_file_count - earlier.moved_file_count) / to_seconds(elapsed);
  status.bytes_per_second = static_cast<double>(status.moved_bytes - earlier.moved_bytes) / to_seconds(elapsed);
}

ClusterStatus summarize_cluster(const ClusterSnapshot& snapshot) {
  const proto::ClusterMap& map = *snapshot.map;
  const StatusIndex statuses = index_statuses(snapshot);
  ClusterStatus status{.has_leaders = true,
                       .is_serving = true,
                       .map_version = map.version(),
                       .rebalance = summarize_rebalance(snapshot)};
  for (const proto::ShardRecord& shard : map.shards()) {
    const LeaderView leader = find_leader(shard, statuses);
    const bool is_ready = leader.report != nullptr && (shard.id() != 0 || leader.report->state().has_root());
    if (!is_ready && (!shard.needs_bootstrap() || map.tables().empty())) status.has_leaders = false;
    if (is_abandoned(shard)) continue;
    if (shard.awaits_rebuild() ||
        (is_ready && (leader.replica->is_commit_stalled() || is_content_unavailable(shard, leader, statuses))))
      status.is_serving = false;
    const std::vector<ServerId> voters = list_voters(shard);
    status.shards.push_back(
        {ShardId{shard.id()}, {voters.begin(), voters.end()}, {shard.members().begin(), shard.members().end()}});
    if (leader.report != nullptr)
      status.snapshot_bytes += leader.report->state().saved_row_bytes() + leader.report->state().retained_blob_bytes();
  }
  status.is_serving &= status.has_leaders;
  const std::vector<std::vector<ShardId>> shards = list_shards_by_server(map);
  for (const proto::ServerRecord& server : map.servers()) {
    if (!is_removed(server)) status.servers.push_back(summarize_server(map, statuses, server, shards[server.id()]));
  }
  count_exclusions(map, statuses, status.servers);
  status.snapshot_count =
      std::ranges::count_if(map.snapshot_catalog().snapshots(), &proto::SnapshotRecord::is_complete);
  status.problems = find_problems(snapshot);
  status.is_healthy = status.is_serving && std::ranges::all_of(status.problems, &Problem::is_warning);
  return status;
}

}  // namespace hlfs
