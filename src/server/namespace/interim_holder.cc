#include "namespace/interim_holder.h"

#include "layout/narrow_layout.h"
#include "namespace/grants.h"

namespace hlfs {
namespace {

// Consecutive probes are a golden section apart, so that they cover the buckets evenly.
constexpr Bucket kProbeStride = 40503;
constexpr Bucket kMaximumProbeCount = 1024;

bool has_nearly_full_server(const proto::ClusterMap& map) {
  return std::ranges::any_of(map.servers(), &proto::ServerRecord::is_nearly_full);
}

// Metadata members substitute for full blob holders, and a leaving member votes until its successor has caught up.
ptrdiff_t count_nearly_full_hosts(const proto::ClusterMap& map, const proto::ShardRecord& shard) {
  return std::ranges::count_if(list_hosts(shard), [&](ServerId id) { return map.servers(id).is_nearly_full(); });
}

bool is_nearly_full(const proto::ClusterMap& map, const proto::ShardRecord& shard) {
  const int voter_count = shard.members_size() + shard.metadata_members_size();
  return 2 * count_nearly_full_hosts(map, shard) > voter_count;
}

bool has_more_space(const proto::ClusterMap& map, const proto::ShardRecord& shard, const proto::ShardRecord& other) {
  return !is_nearly_full(map, shard) && count_nearly_full_hosts(map, shard) < count_nearly_full_hosts(map, other);
}

const proto::ShardRecord& find_anchor_owner(const proto::ClusterMap& map, const proto::LayoutTable& table,
                                            Bucket anchor_bucket) {
  return map.shards(find_narrow_owner(table, FileId{}, anchor_bucket, 0));
}

}  // namespace

std::optional<ShardId> find_interim_holder(Shard& shard, Bucket anchor_bucket) {
  const ClusterMapHandle map = shard.router.get_maps().get_map();
  if (!has_nearly_full_server(*map)) return std::nullopt;
  const LayoutEpoch epoch{shard.read_state().adopted_epoch()};
  const proto::LayoutTable* table = shard.router.get_maps().find_table(epoch);
  // An outstanding handoff needs an earlier epoch.
  if (epoch < 2 || table == nullptr) return std::nullopt;
  const proto::ShardRecord* const owner = &find_anchor_owner(*map, *table, anchor_bucket);
  const proto::ShardRecord* holder = owner;
  for (Bucket index = 1; index <= kMaximumProbeCount && count_nearly_full_hosts(*map, *holder) > 0; ++index) {
    const auto& candidate = find_anchor_owner(*map, *table, (anchor_bucket + index * kProbeStride) % kBucketCount);
    if (has_more_space(*map, candidate, *holder)) holder = &candidate;
  }
  return holder == owner ? std::nullopt : std::optional(ShardId{holder->id()});
}

bool has_space_elsewhere(Shard& shard, Bucket anchor_bucket) {
  if (const std::optional<ShardId> holder = find_interim_holder(shard, anchor_bucket)) return *holder != shard.id;
  const ClusterMapHandle map = shard.router.get_maps().get_map();
  const proto::LayoutTable* table = shard.router.get_maps().find_table(LayoutEpoch{shard.read_state().adopted_epoch()});
  if (table == nullptr || !has_nearly_full_server(*map)) return false;
  const proto::ShardRecord& owner = find_anchor_owner(*map, *table, anchor_bucket);
  return owner.id() != shard.id && !is_nearly_full(*map, owner);
}

bool is_handoff_postponed(Shard& shard, FileId directory_id) {
  const MapCache& maps = shard.router.get_maps();
  const ClusterMapHandle map = maps.get_map();
  if (!has_nearly_full_server(*map)) return false;
  Batch rows(shard.store);
  const std::optional<Inode> directory = Inode::find(rows, directory_id);
  if (!directory) return false;
  const proto::Attributes& attributes = directory->row.attributes();
  if (!attributes.has_anchor_bucket() || attributes.layout_epoch() != maps.get_newest_epoch()) return false;
  const proto::LayoutTable& table = *maps.find_table(maps.get_newest_epoch());
  const proto::ShardRecord& owner = find_anchor_owner(*map, table, attributes.anchor_bucket());
  return std::ranges::all_of(read_grants(rows, directory_id), [&](const auto& grant) {
    const proto::ShardRecord& holder = map->shards(grant.first);
    return holder.table_weight() != 0 && has_more_space(*map, holder, owner);
  });
}

bool would_widen_to_full_shards(const Shard& shard) {
  const ClusterMapHandle map = shard.router.get_maps().get_map();
  return has_nearly_full_server(*map) && !is_nearly_full(*map, shard.get_record()) &&
         std::ranges::any_of(map->shards(), [&](const proto::ShardRecord& record) {
           return record.table_weight() != 0 && is_nearly_full(*map, record);
         });
}

}  // namespace hlfs
