#include "layout/layout_table.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/check.h"

namespace hlfs {
namespace {

constexpr ShardId kNoOwner = kMapShard;

BucketRun get_run(const proto::LayoutTable& table, int index) {
  return {table.run_starts(index), index + 1 < table.run_starts_size() ? table.run_starts(index + 1) : kBucketCount};
}

// Returns each shard's new bucket count minus its current one. Rounding favors the shards that have the most surplus,
// so that no bucket moves between two shards that both shrink.
std::map<ShardId, int64_t> compute_deficits(const std::vector<ShardId>& owners, const ShardWeights& weights) {
  unsigned __int128 total_weight = 0;
  for (const auto& [shard, weight] : weights) total_weight += weight;
  HLFS_CHECK(total_weight > 0, "a layout table needs a shard with a positive weight");
  std::map<ShardId, int64_t> deficits;
  for (const ShardId owner : owners) --deficits[owner];
  int64_t spare_count = kBucketCount;
  std::vector<std::tuple<int64_t, ShardId>> rounded_down;
  for (const auto& [shard, weight] : weights) {
    const unsigned __int128 scaled_weight = static_cast<unsigned __int128>(weight) * kBucketCount;
    const auto share = static_cast<int64_t>(scaled_weight / total_weight);
    deficits[shard] += share;
    spare_count -= share;
    if (scaled_weight % total_weight != 0) rounded_down.emplace_back(deficits[shard], shard);
  }
  std::ranges::sort(rounded_down);
  for (int64_t index = 0; index < spare_count; ++index) ++deficits[std::get<ShardId>(rounded_down[index])];
  return deficits;
}

}  // namespace

ShardId find_owner(const proto::LayoutTable& table, Bucket bucket) {
  const auto next_run = std::upper_bound(table.run_starts().begin(), table.run_starts().end(), bucket);
  return ShardId{table.run_shards(static_cast<int>(next_run - table.run_starts().begin()) - 1)};
}

BucketSet get_owned_buckets(const proto::LayoutTable& table, ShardId shard) {
  BucketSet buckets;
  for (int index = 0; index < table.run_shards_size(); ++index) {
    if (table.run_shards(index) == shard) buckets.append_run(get_run(table, index));
  }
  return buckets;
}

proto::LayoutTable create_next_table(const proto::LayoutTable& previous, const ShardWeights& weights) {
  std::vector<ShardId> owners(kBucketCount, kNoOwner);
  for (int index = 0; index < previous.run_shards_size(); ++index) {
    const BucketRun run = get_run(previous, index);
    std::fill(owners.begin() + run.begin, owners.begin() + run.end, ShardId{previous.run_shards(index)});
  }
  std::map<ShardId, int64_t> deficits = compute_deficits(owners, weights);
  auto receiver = deficits.begin();
  proto::LayoutTable table;
  table.set_epoch(previous.epoch() + 1);
  for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
    ShardId owner = owners[bucket];
    if (deficits[owner] < 0) {
      while (receiver->second <= 0) ++receiver;
      ++deficits[owner];
      --receiver->second;
      owner = receiver->first;
    }
    if (bucket > 0 && owner == *table.run_shards().rbegin()) continue;
    table.add_run_starts(bucket);
    table.add_run_shards(owner);
  }
  return table;
}

}  // namespace hlfs
