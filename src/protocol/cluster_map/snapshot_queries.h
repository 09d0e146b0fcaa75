// Facts that follow from the snapshot catalog of a cluster map.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// A read of the oldest snapshot consults one layer of saved rows for each.
inline constexpr int kMaximumSnapshotCount = 32;
// A snapshot that has not finished after so many attempts fails.
inline constexpr uint32_t kSnapshotAttemptCount = 10;

// Returns the pause of the shards that an attempt may use: 200 ms for the first two, then doubling up to 3.2 s.
inline Duration get_snapshot_pause_timeout(uint32_t attempt_index) {
  return 200ms * (1 << std::min(attempt_index, kSnapshotAttemptCount - 1) / 2);
}
// Precedes that attempt, so that the shards are paused for at most a third of the time.
inline Duration get_snapshot_retry_delay(uint32_t attempt_index) {
  return 2 * get_snapshot_pause_timeout(attempt_index);
}

const proto::SnapshotRecord* find_snapshot(const proto::SnapshotCatalog& catalog, uint64_t snapshot_id);
// Finds a complete snapshot by its name, or fails with kNotFound. For "@" and an id, fails with kSnapshotDeleted.
Result<uint64_t> find_snapshot_id(const proto::SnapshotCatalog& catalog, std::string_view name);
// Whether all snapshots from first_id to last_id are deleted. An outdated catalog gives false, never a wrong true.
bool are_snapshots_deleted(const proto::SnapshotCatalog& catalog, uint64_t first_id, uint64_t last_id);
inline bool is_snapshot_deleted(const proto::SnapshotCatalog& catalog, uint64_t snapshot_id) {
  return are_snapshots_deleted(catalog, snapshot_id, snapshot_id);
}
inline bool includes_shard(const proto::SnapshotRecord& snapshot, ShardId shard) {
  return shard < snapshot.shard_count() && !contains_id(snapshot.uncreated_shards(), shard);
}

}  // namespace hlfs
