// link, unlink, rmdir and rename. The file's home coordinates and decides each of them, under locks that a move needs
// too. So a name change either commits before a move and travels in the name set, or finds the inode gone and is
// retried at the new home.
#pragma once

#include "namespace/namespace_shard.h"
#include "transaction/coordinator.h"

namespace hlfs {

Task<Status> handle_link(NamespaceShard& shard, Coordinator& coordinator, Request& request);
Task<Status> handle_remove(NamespaceShard& shard, Coordinator& coordinator, Request& request);
Task<Status> handle_rename(NamespaceShard& shard, Coordinator& coordinator, Request& request);

}  // namespace hlfs
