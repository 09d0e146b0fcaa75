// The tree through which the mounts learn of orphans. See namespace/orphan_relay.h.
#pragma once

#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// A block consists of the shards whose ids differ only in this many low bits. Both the size and the number of the
// blocks are near the square root of the shard count.
uint32_t get_orphan_block_bit_count(const proto::ClusterMap& map);
// Returns the shards with members in the block of `shard`. `block_bit_count` is below 32.
std::vector<ShardId> list_block_shards(const proto::ClusterMap& map, ShardId shard, uint32_t block_bit_count);
// Returns the first shard of each block.
std::vector<ShardId> list_orphan_relays(const proto::ClusterMap& map);
// Returns the shard of the same block that replaces `relay` after a timeout. A block has only a few such shards, which
// bounds the requests in an overloaded cluster.
ShardId select_next_relay(const proto::ClusterMap& map, ShardId relay, uint32_t block_bit_count);

}  // namespace hlfs
