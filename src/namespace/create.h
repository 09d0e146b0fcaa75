#pragma once

#include "transaction/coordinator.h"

namespace hlfs {

// The inode is born on the holder of its name, so one log entry creates both.
Task<Status> handle_create(Shard& shard, Request& request);

// For a regular file whose first name is on another shard.
Task<Status> handle_hinted_create(Coordinator& coordinator, Request& request);

// Creates the root directory if this is shard 0 and it has never done so.
void create_root(Shard& shard);

}  // namespace hlfs
