#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "common/ids.h"
#include "layout/bucket_set.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// A server that is absent or has weight 0 gets no buckets.
using ServerWeights = std::map<ServerId, uint64_t>;

inline uint32_t get_shards_per_server(const proto::LayoutTable& table) {
  return std::max(table.shards_per_server(), 1U);
}

int64_t count_owners(const proto::LayoutTable& table);
BucketRun get_run(const proto::LayoutTable& table, int run_index);
// These return the shard of the owning server whose ordinal is `selector` modulo the shards per server.
ShardId get_run_owner(const proto::LayoutTable& table, int run_index, uint32_t selector = 0);
ShardId find_owner(const proto::LayoutTable& table, Bucket bucket, uint32_t selector = 0);
// Returns the buckets that `shard` owns for some selector.
BucketSet get_owned_buckets(const proto::LayoutTable& table, ShardId shard);
// Returns the expected fraction of the shard's names that `new_table` gives to other shards; 0 if it owns none.
double compute_lost_fraction(const proto::LayoutTable& old_table, const proto::LayoutTable& new_table, ShardId shard);

// Returns the runs of the next epoch, with shares in proportion to `weights`, of which one must be positive. Only the
// surplus of a server above its new share changes owner, which is the minimum. An empty `previous` gives epoch 1.
proto::LayoutTable create_next_table(const proto::LayoutTable& previous, const ServerWeights& weights);

}  // namespace hlfs
