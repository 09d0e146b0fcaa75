#pragma once

#include "simulation/simulated_cluster.h"

namespace hlfs {

// Clears ShardRecord.awaits_rebuild without a rebuild. That is the state after `log/reset`, or after a restore that
// nothing has detected.
inline Status serve_without_rebuild(SimulatedCluster& cluster) {
  HLFS_TRY_ASSIGN(const ClusterMapHandle map, cluster.fetch_map());
  proto::ChangeClusterRequest request;
  for (const proto::ShardRecord& shard : map->shards()) request.add_rebuilt_shards(shard.id());
  return cluster.run_task(cluster.get_admin().change_cluster(request));
}

}  // namespace hlfs
