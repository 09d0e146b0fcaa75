#pragma once

#include "routing/router.h"

namespace hlfs {

// Returns the current catalog from the map leader. In the cached map, a name may still belong to a deleted snapshot.
// The router must have a map. Fails with kUnreachable after `timeout`.
Task<Result<proto::SnapshotCatalog>> fetch_snapshot_catalog(RpcEndpoint& rpc, Router& router, Duration timeout);

}  // namespace hlfs
