#include "daemon/precopy_balancer.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "map_service/precopy_plan.h"
#include "shard/keys.h"
#include "shard/shard_store.h"

namespace hlfs {
namespace {

// A server lags if its shards have less than this share of the others' bytes, and also lack this part of
// ClusterOptions::minimum_precopy_bytes each. The first few blobs of a shard say little about its rate.
constexpr double kLaggingShare = 0.8;
constexpr double kMarginDivisor = 32;

// Returns the mean precopied bytes of the new shards of which `id` is a blob holder, or else a metadata member. Each is
// scaled to the weight of `id`.
std::optional<double> compute_mean_bytes(const proto::ClusterMap& map, const ReplicaHost& host, ServerId id,
                                         bool is_holder) {
  double byte_count = 0;
  double weight = 0;
  for (const proto::ShardRecord& shard : map.shards()) {
    if (!contains_id(is_holder ? shard.members() : shard.metadata_members(), id)) continue;
    const KeyValueReader* rows = host.find_rows(ShardId{shard.id()});
    if (rows == nullptr || !get_owned_buckets(*map.tables().rbegin(), ShardId{shard.id()}).empty()) continue;
    const auto state = parse_row<proto::ShardState>(rows->get(kShardStateKey).value_or(""));
    byte_count += static_cast<double>(state.precopied_bytes());
    weight += static_cast<double>(shard.table_weight());
  }
  if (weight == 0) return std::nullopt;
  return byte_count / weight * static_cast<double>(map.servers(id).weight());
}

// A metadata member has the rows of shards whose blobs never reach it, so the comparison needs no message.
bool is_lagging(const proto::ClusterMap& map, const ReplicaHost& host, ServerId id, const ClusterOptions& options,
                bool was_lagging) {
  if (!map.has_planned_table()) return was_lagging && map.precopy_version() != 0;
  if (select_link_role(map, id) != LinkRole::kPrecopyDestination) return false;
  const std::optional<double> own_bytes = compute_mean_bytes(map, host, id, /*is_holder=*/true);
  const std::optional<double> other_bytes = compute_mean_bytes(map, host, id, /*is_holder=*/false);
  if (!own_bytes || !other_bytes) return false;
  if (was_lagging) return *own_bytes < *other_bytes;
  return *own_bytes < kLaggingShare * *other_bytes &&
         *own_bytes + static_cast<double>(options.minimum_precopy_bytes) / kMarginDivisor < *other_bytes;
}

}  // namespace

Task<> balance_precopy(Runtime& runtime, MapCache& maps, ReplicaHost& host, ServerId id,
                       const ClusterOptions& options) {
  for (bool was_lagging = false;;) {
    if (maps.get_map()->has_planned_table()) {
      co_await sleep_for(runtime, options.poll_interval);
    } else if (!was_lagging || maps.get_map()->precopy_version() != 0) {
      co_await maps.wait_for_change();
    }
    if (is_lagging(*maps.get_map(), host, id, options, was_lagging) == was_lagging) continue;
    was_lagging = !was_lagging;
    host.set_avoids_leadership(was_lagging);
    if (was_lagging) count_event<"precopy.lagging_server_detected">();
    spdlog::info("server {} {}", id,
                 was_lagging ? "lags in the precopy, and transfers its leaderships" : "takes its leaderships back");
  }
}

}  // namespace hlfs
