#pragma once

#include "routing/router.h"

namespace hlfs {

// Makes the clock of a server's `router` follow the wall clock of the leader of shard 0. Never ends.
Task<> synchronize_clock(Router& router);

}  // namespace hlfs
