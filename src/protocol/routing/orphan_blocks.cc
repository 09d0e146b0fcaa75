#include "routing/orphan_blocks.h"

#include <algorithm>
#include <bit>

namespace hlfs {

uint32_t get_orphan_block_bit_count(const proto::ClusterMap& map) {
  return std::max<uint32_t>(3, std::bit_width(static_cast<uint32_t>(map.shards_size())) / 2 + 1);
}

std::vector<ShardId> list_block_shards(const proto::ClusterMap& map, ShardId shard, uint32_t block_bit_count) {
  const int64_t first_id = shard >> block_bit_count << block_bit_count;
  const int64_t end_id = std::min<int64_t>(first_id + (int64_t{1} << block_bit_count), map.shards_size());
  std::vector<ShardId> shards;
  for (int64_t id = first_id; id < end_id; ++id) {
    if (!map.shards(static_cast<int>(id)).members().empty()) shards.emplace_back(id);
  }
  return shards;
}

std::vector<ShardId> list_orphan_relays(const proto::ClusterMap& map) {
  const uint32_t bit_count = get_orphan_block_bit_count(map);
  std::vector<ShardId> relays;
  for (const proto::ShardRecord& shard : map.shards()) {
    if (shard.members().empty() || (!relays.empty() && relays.back() >> bit_count == shard.id() >> bit_count)) continue;
    relays.emplace_back(shard.id());
  }
  return relays;
}

ShardId select_next_relay(const proto::ClusterMap& map, ShardId relay, uint32_t block_bit_count) {
  constexpr size_t kRelaysPerBlock = 4;
  const std::vector<ShardId> shards = list_block_shards(map, relay, block_bit_count);
  if (shards.empty()) return relay;
  for (size_t index = 0; index < kRelaysPerBlock; ++index) {
    if (const ShardId shard = shards[index * shards.size() / kRelaysPerBlock]; shard > relay) return shard;
  }
  return shards[0];
}

}  // namespace hlfs
