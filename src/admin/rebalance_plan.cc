#include "admin/rebalance_plan.h"

#include <algorithm>
#include <cmath>

#include "cluster/map_changes.h"
#include "cluster/map_queries.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

// Returns the table that would follow once the added servers have joined.
Result<proto::LayoutTable> compute_planned_table(proto::ClusterMap map, const PlannedChange& change) {
  if (change.added_server_count >= kMapShard) {
    return make_error(ErrorCode::kInvalidArgument, "a cluster has fewer than {} servers", kMapShard);
  }
  uint64_t total_weight = 0;
  for (const proto::ServerRecord& server : map.servers()) total_weight += is_usable(server) ? server.weight() : 0;
  const uint64_t mean_weight = total_weight / std::max<size_t>(count_usable_servers(map), 1);
  proto::ChangeClusterRequest request;
  for (uint32_t index = 0; index < change.added_server_count; ++index) {
    proto::ServerRecord& server = *request.mutable_added()->add_servers();
    server.set_address(fmt::format("planned server {}", index));
    server.set_failure_domain(server.address());
    server.set_weight(change.added_weight != 0 ? change.added_weight : mean_weight);
  }
  request.mutable_removed_servers()->Assign(change.removed_servers.begin(), change.removed_servers.end());
  const proto::LayoutTable current_table = *map.tables().rbegin();
  HLFS_TRY(apply_change(map, request));
  ShardWeights weights;
  for (const proto::ServerRecord& server : map.servers()) {
    if (is_usable(server)) weights[ShardId{server.id()}] = server.weight();
  }
  return create_next_table(current_table, weights);
}

}  // namespace

Result<RebalancePlan> plan_rebalance(const ClusterSnapshot& snapshot, const PlannedChange& change) {
  const proto::ClusterMap& map = *snapshot.map;
  HLFS_TRY_ASSIGN(const proto::LayoutTable table, compute_planned_table(map, change));
  RebalancePlan plan;
  std::vector<double> owned_counts(map.shards_size());
  std::vector<double> lost_counts(map.shards_size());
  for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
    const ShardId owner = find_owner(*map.tables().rbegin(), bucket);
    ++owned_counts[owner];
    if (find_owner(table, bucket) == owner) continue;
    ++lost_counts[owner];
    plan.moving_bucket_fraction += 1.0 / kBucketCount;
  }
  const StatusIndex statuses = index_statuses(snapshot);
  for (const proto::ShardRecord& shard : map.shards()) {
    const proto::ShardReport* report = find_leader(shard, statuses).report;
    if (report == nullptr)
      return make_error(ErrorCode::kUnreachable, "shard {} has no leader that answers", shard.id());
    const proto::ShardState& state = report->state();
    if (state.file_count() <= 0) continue;
    const double lost_fraction = owned_counts[shard.id()] == 0 ? 1 : lost_counts[shard.id()] / owned_counts[shard.id()];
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
