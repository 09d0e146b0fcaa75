#include "cluster_map/snapshot_queries.h"

#include <algorithm>

namespace hlfs {

const proto::SnapshotRecord* find_snapshot(const proto::SnapshotCatalog& catalog, uint64_t snapshot_id) {
  const auto found = std::ranges::find(catalog.snapshots(), snapshot_id, &proto::SnapshotRecord::id);
  return found == catalog.snapshots().end() ? nullptr : &*found;
}

Result<uint64_t> find_snapshot_id(const proto::SnapshotCatalog& catalog, std::string_view name) {
  for (const proto::SnapshotRecord& snapshot : catalog.snapshots()) {
    if (snapshot.is_complete() && (snapshot.name() == name || fmt::format("@{}", snapshot.id()) == name))
      return snapshot.id();
  }
  if (name.starts_with('@'))
    return make_error(ErrorCode::kSnapshotDeleted, "the snapshot {:?} has been deleted, or never existed", name);
  return make_error(ErrorCode::kNotFound, "no snapshot has the name {:?}; see `hlfs snapshot list`", name);
}

bool are_snapshots_deleted(const proto::SnapshotCatalog& catalog, uint64_t first_id, uint64_t last_id) {
  return last_id <= catalog.last_id() &&
         std::ranges::none_of(catalog.snapshots(), [&](const proto::SnapshotRecord& snapshot) {
           return first_id <= snapshot.id() && snapshot.id() <= last_id;
         });
}

}  // namespace hlfs
