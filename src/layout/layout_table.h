#pragma once

#include <cstdint>
#include <map>

#include "common/ids.h"
#include "layout/bucket_set.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// A shard that is absent or has weight 0 gets no buckets.
using ShardWeights = std::map<ShardId, uint64_t>;

ShardId find_owner(const proto::LayoutTable& table, Bucket bucket);
BucketSet get_owned_buckets(const proto::LayoutTable& table, ShardId shard);

// Returns the table of the next epoch, with shares in proportion to `weights`, of which one must be positive. Only the
// surplus of a shard above its new share changes owner, which is the minimum. An empty `previous` gives epoch 1.
proto::LayoutTable create_next_table(const proto::LayoutTable& previous, const ShardWeights& weights);

}  // namespace hlfs
