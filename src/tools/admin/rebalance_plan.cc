#include "admin/rebalance_plan.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

// Returns the present failure domains, or nothing if each of several servers has its own.
std::vector<std::string> list_shared_domains(const proto::ClusterMap& map) {
  std::set<std::string> domains;
  for (const proto::ServerRecord& server : map.servers()) {
    if (is_usable(server)) domains.insert(server.failure_domain());
  }
  if (domains.size() > 1 && domains.size() == count_usable_servers(map)) return {};
  return {domains.begin(), domains.end()};
}

Result<proto::ClusterMap> compute_planned_map(proto::ClusterMap map, const PlannedChange& change,
                                              const StatusIndex& statuses) {
  if (change.added_server_count >= kMapShard) {
    return make_error(ErrorCode::kInvalidArgument, "a cluster has fewer than {} servers", kMapShard);
  }
  uint64_t total_weight = 0;
  for (const proto::ServerRecord& server : map.servers()) total_weight += is_usable(server) ? server.weight() : 0;
  const uint64_t mean_weight = total_weight / std::max<size_t>(count_usable_servers(map), 1);
  const std::vector<std::string> domains =
      change.added_domains.empty() ? list_shared_domains(map) : change.added_domains;
  proto::ChangeClusterRequest request;
  for (uint32_t index = 0; index < change.added_server_count; ++index) {
    proto::ServerRecord& server = *request.mutable_added()->add_servers();
    server.set_address(fmt::format("planned server {}", index));
    server.set_failure_domain(domains.empty() ? server.address() : domains[index % domains.size()]);
    server.set_weight(change.added_weight != 0 ? change.added_weight : mean_weight);
  }
  request.mutable_removed_servers()->Assign(change.removed_servers.begin(), change.removed_servers.end());
  HLFS_TRY(apply_change(map, request, statuses));
  return map;
}

// Returns the table that would follow once the added servers have joined.
proto::LayoutTable compute_planned_table(const proto::ClusterMap& map, proto::ClusterMap planned_map) {
  *planned_map.mutable_tables() = map.tables();
  for (proto::ShardRecord& shard : *planned_map.mutable_shards()) {
    shard.set_needs_bootstrap(is_abandoned(shard));
    shard.set_table_weight(0);
  }
  activate_joined_servers(planned_map);
  plan_layout_and_replicas(planned_map, {});
  return *planned_map.tables().rbegin();
}

void count_replica_moves(const proto::ShardRecord& shard, int64_t data_bytes, const proto::ClusterMap& planned_map,
                         RebalancePlan& plan) {
  const proto::ShardRecord& planned_shard =
      shard.id() == kMapShard ? planned_map.map_group() : planned_map.shards(shard.id());
  for (const uint32_t member : planned_shard.members()) {
    const bool is_blocked = planned_shard.lacks_space() && !is_usable(planned_map.servers(member));
    if (!is_blocked && contains_id(shard.members(), member)) continue;
    plan.moving_replica_count += is_blocked || !has_voter(shard, member) ? 1 : 0;
    plan.moving_replica_bytes += data_bytes;
    plan.blocked_replica_count += is_blocked ? 1 : 0;
  }
  for (const uint32_t member : planned_shard.metadata_members())
    plan.moving_replica_count += has_voter(shard, member) ? 0 : 1;
}

}  // namespace

Result<RebalancePlan> plan_rebalance(const ClusterSnapshot& snapshot, const PlannedChange& change) {
  const proto::ClusterMap& map = *snapshot.map;
  const StatusIndex statuses = index_statuses(snapshot);
  HLFS_TRY_ASSIGN(const proto::ClusterMap planned_map, compute_planned_map(map, change, statuses));
  const proto::LayoutTable table = compute_planned_table(map, planned_map);
  std::set<std::string> added_domains;
  for (int id = map.servers_size(); id < planned_map.servers_size(); ++id) {
    added_domains.insert(planned_map.servers(id).failure_domain());
  }
  RebalancePlan plan{.added_domain_count = added_domains.size()};
  const proto::LayoutTable& old_table = *map.tables().rbegin();
  for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
    if (find_owner(table, bucket) != find_owner(old_table, bucket)) plan.moving_bucket_fraction += 1.0 / kBucketCount;
  }
  count_replica_moves(map.map_group(), /*data_bytes=*/0, planned_map, plan);
  for (const proto::ShardRecord& shard : map.shards()) {
    if (is_abandoned(shard)) continue;
    const proto::ShardReport* report = find_leader(shard, statuses).report;
    if (report == nullptr)
      return make_error(ErrorCode::kUnreachable, "shard {} has no leader that answers", shard.id());
    const proto::ShardState& state = report->state();
    count_replica_moves(shard, state.data_bytes(), planned_map, plan);
    if (state.file_count() <= 0) continue;
    const double lost_fraction =
        shard.table_weight() == 0 ? 1 : compute_lost_fraction(old_table, table, ShardId{shard.id()});
    const double misplaced_fraction =
        std::min(1.0, static_cast<double>(state.layout_misplaced_count()) / static_cast<double>(state.file_count()));
    const double fraction = misplaced_fraction + (1 - misplaced_fraction) * lost_fraction;
    plan.total_file_count += state.file_count();
    plan.total_bytes += state.data_bytes();
    plan.moving_file_count += std::llround(fraction * static_cast<double>(state.file_count()));
    plan.moving_bytes += std::llround(fraction * static_cast<double>(state.data_bytes()));
  }
  return plan;
}

}  // namespace hlfs
