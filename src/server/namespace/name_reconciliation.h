// Repairs a change of names or a move that only some shards have after an accepted data loss.
#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"
#include "transaction/coordinator.h"

namespace hlfs {

Task<Status> handle_reconcile_name(NamespaceShard& shard, Coordinator& coordinator, Request& request);

}  // namespace hlfs
