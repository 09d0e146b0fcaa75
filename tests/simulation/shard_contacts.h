#pragma once

#include "routing/router.h"
#include "simulation/simulated_cluster.h"

namespace hlfs {

// Lets the next name change of `client` commit in parallel, as a mount's lookups do. See shard/access_table.h.
inline void contact_shards(SimulatedCluster& cluster, Client& client) {
  Router& router = client.get_router();
  for (ShardId shard; std::cmp_less(shard.value, router.get_maps().get_map()->shards_size()); ++shard.value) {
    ShardCall call = router.make_call(1min);
    call.request.mutable_ping();
    HLFS_CHECK(cluster.run_task(router.call_shard(shard, call)).has_value(), "shard {} does not answer", shard);
  }
}

}  // namespace hlfs
