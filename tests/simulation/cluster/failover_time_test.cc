// The time that a client waits after the failure of a leader, with the default options.
#include "client/path_client.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

// Unlike other requests, this one waits for the directory leases of the former leader.
TEST(FailoverTimeTest, DirectoryChangesWithinTwoSecondsOfLeaderFailure) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedCluster cluster({.seed = seed, .server_count = 3, .server = {.cluster_id = 1}});
    Simulator& simulator = cluster.get_simulator();
    PathClient paths(cluster.add_client().get_client());
    ASSERT_OK(cluster.run_task(paths.create_directory("/run")));
    simulator.run_for(5s);
    ASSERT_OK_AND_ASSIGN(const FileId directory_id, cluster.run_task(paths.resolve_directory("/run")));
    ASSERT_OK(cluster.run_task(paths.set_attributes("/run", {.mode = 0750})));

    cluster.get_server(get_birth_shard(directory_id)).crash(CrashMode::kPowerLoss);
    const Instant failure_time = simulator.get_time();
    ASSERT_OK(cluster.run_task(paths.set_attributes("/run", {.mode = 0700})));
    EXPECT_LT(to_seconds(simulator.get_time() - failure_time), 2) << "seed=" << seed;
  }
}

TEST(FailoverTimeTest, ClientFindsLeavingMemberThatSucceedsSilentLeader) {
  SimulatedCluster cluster({.server_count = 3, .server = {.cluster_id = 1}, .creates_wide_directories = false});
  use_three_voters(cluster);
  Simulator& simulator = cluster.get_simulator();
  ASSERT_OK(cluster.run_task(cluster.add_servers(2)));
  ASSERT_OK(cluster.check_convergence());
  ASSERT_OK_AND_ASSIGN(ClusterMapHandle map, cluster.fetch_map());
  const auto members = map->shards(0).members();
  SimulatedProcess& leader = cluster.get_server(members[0]).get_process();
  // The successors of the two followers receive no copy, so these stay voters.
  std::vector<SimulatedProcess*> successors;
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    if (std::ranges::count(members, index) == 0) successors.push_back(&cluster.get_server(index).get_process());
  }
  for (SimulatedProcess* successor : successors) cluster.get_network().partition(leader, *successor);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{members[1]}, ServerId{members[2]}})));
  simulator.run_for(1s);
  ASSERT_OK_AND_ASSIGN(map, cluster.fetch_map());
  ASSERT_EQ(map->shards(0).leaving_members_size(), 2);
  PathClient paths(cluster.add_client().get_client());
  ASSERT_OK(cluster.run_task(paths.set_attributes("/", {.mode = 0750})));

  for (SimulatedProcess* successor : successors) {
    for (const uint32_t member : members)
      cluster.get_network().partition(cluster.get_server(member).get_process(), *successor);
  }
  cluster.get_network().isolate(leader);
  const Instant failure_time = simulator.get_time();
  ASSERT_OK(cluster.run_task(paths.set_attributes("/", {.mode = 0700})));
  EXPECT_LT(to_seconds(simulator.get_time() - failure_time), 2);
}

}  // namespace
}  // namespace hlfs
