#pragma once

#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {

// Does not wait for the moves.
inline void request_voter_count(SimulatedCluster& cluster, uint32_t voter_count) {
  proto::ChangeClusterRequest request;
  request.set_voter_count(voter_count);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
}

// Leaves two of five voters, of which two are down and `stop_server` stops a third. Only a group that moves to three
// voters excludes that many, so this starts that move.
inline void exclude_third_server(SimulatedCluster& cluster, const std::function<void()>& stop_server) {
  request_voter_count(cluster, 3);
  cluster.get_simulator().run_for(5s);
  stop_server();
}

// For a scenario that needs groups of three voters in a cluster of five or more servers.
inline void use_three_voters(SimulatedCluster& cluster) {
  request_voter_count(cluster, 3);
  ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
  cluster.get_simulator().run_for(2s);  // The former members delete their replicas.
}

}  // namespace hlfs
