// Observes the rebalance from outside, through the reports of the shards.
#pragma once

#include <vector>

#include "routing/router.h"

namespace hlfs {

// Returns one result for each shard of the router's map, in the order of their ids.
Task<std::vector<Result<proto::ShardReport>>> collect_reports(Router& router, Instant deadline,
                                                              bool expedites_moves = false);

// Waits until all work that exists at the call is done, for the newest table of the router's map and for renamed
// files. Later work does not delay it. Fails with kTimeout, naming what is left.
Task<Status> wait_for_rebalance(Router& router, Instant deadline);

}  // namespace hlfs
