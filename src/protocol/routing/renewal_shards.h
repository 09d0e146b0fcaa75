// The shards that renew the leases of stable directories. See namespace/stable_directories.h.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// With the default of 8 shards per server, each one is on another server.
constexpr ShardId get_renewal_shard(uint32_t index) { return ShardId{8 * index}; }

// At least 1, and never lower in a later map.
inline uint32_t count_renewal_shards(const proto::ClusterMap& map) {
  // The change of a shared directory waits for all of them. With 3,000 clients, each gets 500 requests per second.
  constexpr uint32_t kMaximumCount = 16;
  const auto exists = [&](ShardId shard) {
    return shard < static_cast<uint32_t>(map.shards_size()) && !map.shards(shard).needs_bootstrap();
  };
  uint32_t count = 1;
  while (count < kMaximumCount && exists(get_renewal_shard(count))) ++count;
  return count;
}

}  // namespace hlfs
