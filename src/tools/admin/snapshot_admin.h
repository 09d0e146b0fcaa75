// The operator's requests about snapshots of the file system.
#pragma once

#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace hlfs {

// Returns once the snapshot is complete. After kBusy no snapshot exists; after kTimeout it may.
Task<Status> create_snapshot(AdminClient& admin, std::string name);
// The shards return its space afterwards. Fails with kNotFound.
Task<Status> delete_snapshot(AdminClient& admin, std::string name);
Task<Status> set_snapshot_schedule(AdminClient& admin, proto::SnapshotSchedule schedule);
// Omits the incomplete snapshots.
Task<Result<proto::SnapshotCatalog>> list_snapshots(AdminClient& admin);

}  // namespace hlfs
