// The changes that an operator makes to a cluster map. Pure functions.
#pragma once

#include <cstdint>

#include "common/result.h"
#include "proto/management.pb.h"

namespace hlfs {

// Returns the weight of a disk: its capacity in GiB, and at least 1.
uint64_t convert_capacity_to_weight(uint64_t capacity_bytes);

// Returns version 1, in which every group awaits its bootstrap.
Result<proto::ClusterMap> create_initial_map(const proto::ServerList& servers);
// Fails unless create_initial_map() returns `map` for its servers.
Status check_initial_map(const proto::ClusterMap& map);

// Applies `request` and plans its consequences. After a failure, `map` must be discarded.
Status apply_change(proto::ClusterMap& map, const proto::ChangeClusterRequest& request);

// Appends a layout table if the weights of the shards have changed, then places the replicas.
void plan_layout_and_replicas(proto::ClusterMap& map);

}  // namespace hlfs
