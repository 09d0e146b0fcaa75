#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

// The inode is born on the holder of its name, so one log entry creates both.
Task<Status> handle_create(NamespaceShard& shard, Request& request);

// Creates the root directory if this is shard 0 and it has never done so.
void create_root(NamespaceShard& shard);

}  // namespace hlfs
