#pragma once

#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {

// For a scenario that needs groups of three voters in a cluster of five or more servers.
inline void use_three_voters(SimulatedCluster& cluster) {
  proto::ChangeClusterRequest request;
  request.set_voter_count(3);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
  cluster.get_simulator().run_for(2s);  // The former members delete their replicas.
}

}  // namespace hlfs
