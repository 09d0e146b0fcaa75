// Points the entries of an inode that has arrived at its new home.
#pragma once

#include "namespace/namespace_shard.h"
#include "rebalance/rebalance_limits.h"
#include "shard/request.h"

namespace hlfs {

// Repairs every name of the file of `item`, then removes the item from the repair queue. `limits` paces every
// page of names after the first.
Task<Status> repair_entries(Shard& shard, RebalanceLimits& limits, QueueItem item);

Task<Status> handle_repair_entry(NamespaceShard& shard, Request& request);

}  // namespace hlfs
