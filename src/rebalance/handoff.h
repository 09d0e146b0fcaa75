#pragma once

#include "rebalance/throttle.h"
#include "transaction/coordinator.h"

namespace hlfs {

// Switches a directory whose home is this shard to the table of `epoch`, and hands off the buckets that their holders
// lose, in bounded transactions. The directory is settled at `epoch` once no grant has such buckets.
Task<Status> update_layout(Coordinator& coordinator, Throttle& throttle, FileId directory_id, LayoutEpoch epoch);

}  // namespace hlfs
