// Repairs a forward whose target a restore or a recovery has lost. See docs/internals/snapshots.md.
#pragma once

#include "shard/request.h"

namespace hlfs {

bool is_retained_blob_import(const proto::ImportRows& message);

// Stores the payload as a new retained blob of this shard, and makes the request's row forward to it. The former blob
// id is not used again, since its files may still be being deleted. Does nothing if the stored row has changed.
Task<Status> handle_retained_blob_import(Shard& shard, Request& request);

}  // namespace hlfs
