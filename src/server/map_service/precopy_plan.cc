#include "map_service/precopy_plan.h"

#include <algorithm>

#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

// The move of a smaller file consists mostly of work that a precopy does not save.
constexpr int64_t kSmallFileBytes = 64 << 10;
// A precopy frees no space, and new files keep landing on the old servers.
constexpr uint64_t kMinimumFreePercent = 2;

bool is_any_server_short_of_space(const StatusIndex& statuses) {
  return std::ranges::any_of(statuses, [](const proto::ServerStatus* status) {
    const auto is_short = [](const auto& space) {
      return space.available_bytes() < space.capacity_bytes() / 100 * kMinimumFreePercent;
    };
    // The last disk is the data directory.
    return status != nullptr && (status->is_full() || is_short(*status) ||
                                 (status->disks_size() > 1 && is_short(*status->disks().rbegin())));
  });
}

bool is_precopy_worthwhile(const proto::ClusterMap& map, const proto::LayoutTable& old_table,
                           const StatusIndex& statuses, const ClusterOptions& options) {
  const proto::LayoutTable& new_table = *map.tables().rbegin();
  const int64_t new_server_count = count_owners(new_table) - count_owners(old_table);
  // A drain needs the new servers' space now.
  if (new_server_count <= 0 || get_shards_per_server(new_table) != get_shards_per_server(old_table) ||
      std::ranges::any_of(map.shards(), is_draining) || is_any_server_short_of_space(statuses)) {
    return false;
  }
  double byte_count = 0;
  for (const proto::ShardRecord& shard : map.shards()) {
    const proto::ShardReport* report = find_leader(shard, statuses).report;
    if (report == nullptr) continue;
    const int64_t large_file_bytes = report->state().data_bytes() - kSmallFileBytes * report->state().file_count();
    byte_count += compute_lost_fraction(old_table, new_table, ShardId{shard.id()}) *
                  static_cast<double>(std::max<int64_t>(large_file_bytes, 0));
  }
  return byte_count / static_cast<double>(new_server_count) >= static_cast<double>(options.minimum_precopy_bytes);
}

}  // namespace

void plan_precopy(proto::ClusterMap& map, const StatusIndex& statuses, const ClusterOptions& options) {
  const int table_count = map.tables_size();
  update_layout_table(map);
  if (!is_precopy_worthwhile(map, map.tables(table_count - 1), statuses, options)) return;
  count_event<"precopy.table_planned">();
  // The new table replaces an earlier planned one, from which it was derived.
  *map.mutable_planned_table() = *map.tables().rbegin();
  map.mutable_planned_table()->set_epoch(table_count + 1);
  map.mutable_tables()->DeleteSubrange(table_count, map.tables_size() - table_count);
  map.set_precopy_version(map.version());
}

void advance_precopy(proto::ClusterMap& map, const StatusIndex& statuses) {
  if (map.has_planned_table()) {
    if (is_any_server_short_of_space(statuses) || holds_for_all_shards(map, statuses, has_finished_precopy)) {
      publish_planned_table(map);
    }
  } else if (map.precopy_version() != 0 && holds_for_all_shards(map, statuses, has_finished_layout_work)) {
    map.clear_precopy_version();
  }
}

std::set<ServerId> list_precopying_servers(const proto::ClusterMap& map, const StatusIndex& statuses) {
  std::set<ServerId> servers;
  for (const proto::ShardRecord& shard : map.shards()) {
    const LeaderView leader = find_leader(shard, statuses);
    if (shard.needs_bootstrap() || has_finished_precopy(map, leader)) continue;
    for (const ServerId id : list_hosts(shard)) {
      if (leader.server == nullptr || leader.server == statuses[id]) servers.insert(id);
    }
  }
  return servers;
}

LinkRole select_link_role(const proto::ClusterMap& map, ServerId server) {
  if (!map.has_planned_table()) return LinkRole::kDefault;
  const bool serves_clients = std::ranges::any_of(map.shards(), [&](const proto::ShardRecord& shard) {
    return contains_id(shard.members(), server) &&
           !get_owned_buckets(*map.tables().rbegin(), ShardId{shard.id()}).empty();
  });
  return serves_clients ? LinkRole::kPrecopySource : LinkRole::kPrecopyDestination;
}

}  // namespace hlfs
