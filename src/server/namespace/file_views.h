// A shard's side of the rebuild of derived rows: it reports a FileView, and makes its rows match another one. fsck
// takes every decision; see fsck/rebuild.h.
//
// Invariant: a shard that has returned to an earlier state is consistent in itself. So a rewrite maintains counters,
// placements and queues through the functions of the ordinary operations, and never recounts them.
#pragma once

#include "namespace/namespace_shard.h"
#include "transaction/coordinator.h"

namespace hlfs {

Task<Status> handle_read_view(NamespaceShard& shard, Request& request);
Task<Status> handle_rewrite_views(Coordinator& coordinator, Request& request);

// The action ViewRewrite; see ActionHandler.
LockSet get_rewrite_locks(const proto::ViewQuery& query);
Task<Result<PreparedAction>> prepare_rewrite(NamespaceShard& shard, const proto::ViewRewrite& rewrite, LockOwner owner,
                                             Batch& rows);
void apply_rewrite(NamespaceShard& shard, const proto::ViewRewrite& rewrite, Timestamp time, Batch& rows);

}  // namespace hlfs
