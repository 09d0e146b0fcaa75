// Observes the rebalance from outside, through the reports of the shards.
#pragma once

#include <vector>

#include "routing/router.h"

namespace hlfs {

// Waits until all work that exists at the call is done, for the newest table of the router's map and for renamed
// files. Later work does not delay it. Fails with kTimeout, naming what is left.
Task<Status> wait_for_rebalance(Router& router, Instant deadline);

}  // namespace hlfs
