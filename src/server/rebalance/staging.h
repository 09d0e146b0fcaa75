// The receiving side of a move, and the source's service for it. Staged rows are invisible, because no inode row
// accompanies them until the move commits.
#pragma once

#include "namespace/reclamation.h"
#include "rebalance/rebalance_limits.h"
#include "rebalance/staging_space.h"

namespace hlfs {

// Returns the content of a blob that moves to `shard`. The source deletes three copies afterwards, so this fails with
// kNoSpace while `shard` can store fewer, unless the move gives space to another full server.
Task<Result<Buffer>> fetch_moving_blob(Shard& shard, ShardId source_shard, proto::BlobReference blob);

Task<Status> handle_stage_rows(Shard& shard, Reclaimer& reclaimer, RebalanceLimits& limits, StagingSpace& space,
                               Request& request);
Task<Status> handle_import_rows(NamespaceShard& shard, Reclaimer& reclaimer, Request& request);
Task<Status> handle_precopy_blobs(Shard& shard, RebalanceLimits& limits, Request& request);
Task<Status> handle_fetch_blob(Shard& shard, Request& request);

}  // namespace hlfs
