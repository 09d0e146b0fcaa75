#pragma once

#include <functional>

#include "map_service/options.h"
#include "routing/router.h"

namespace hlfs {

// Creates and deletes snapshots, also on their schedule, as a part of the map's leader.
class SnapshotCoordinator {
 public:
  using MapChange = std::function<Status(proto::ClusterMap&)>;
  // Commits and installs the result of a change, unless that fails.
  using MapUpdater = std::function<Task<Status>(MapChange)>;

  SnapshotCoordinator(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps, const ClusterOptions& options,
                      MapUpdater update_map);

  // Repeating a change has no further effect.
  Task<Status> apply_change(proto::SnapshotChange change);

 private:
  const proto::SnapshotCatalog& get_catalog() const { return maps_.get_map()->snapshot_catalog(); }
  Task<Status> attempt_snapshot(proto::SnapshotChange::Creation creation, bool is_scheduled);
  // Returns the wall time of the snapshot's instant.
  Task<Result<Timestamp>> cut_shards(const proto::SnapshotRecord& record, Duration pause_timeout);
  Task<Status> call_shards(const proto::SnapshotRecord& record, proto::ShardRequest request, Duration timeout);
  Task<> follow_schedule();
  Task<Status> create_scheduled_snapshot();

  Runtime& runtime_;
  MapCache& maps_;
  const ClusterOptions& options_;
  MapUpdater update_map_;
  Router router_;
  Semaphore attempt_mutex_{1};
  TaskScope tasks_;
};

}  // namespace hlfs
