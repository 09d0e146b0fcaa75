#pragma once

#include "shard/request.h"
#include "snapshot/saved_rows.h"

namespace hlfs {

// Answers a client's request with a snapshot_id. It takes no lock, grant, lease or handle, and logs nothing. Fails
// with kReadOnly for a change, and with kSnapshotDeleted or kCorruption if the shard does not have the snapshot.
Task<Status> handle_snapshot_read(Shard& shard, const SavedRows& saved_rows, Request& request);

}  // namespace hlfs
