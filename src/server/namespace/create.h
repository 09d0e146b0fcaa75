#pragma once

#include "namespace/namespace_shard.h"
#include "namespace/recovery_offset.h"
#include "shard/request.h"

namespace hlfs {

// Returns the id of the file that the log entry `index` of this term creates.
inline FileId make_local_file_id(const Shard& shard, LogIndex index) {
  return make_file_id(shard.id, add_recovery_offset(shard, index));
}

// The inode is born on the holder of its name, so one log entry creates both.
Task<Status> handle_create(NamespaceShard& shard, Request& request);

// Creates the root directory if this is shard 0 and it has never done so.
void create_root(NamespaceShard& shard);

}  // namespace hlfs
