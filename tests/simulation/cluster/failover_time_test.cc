// The time that a client waits after the failure of a leader, with the default options.
#include "client/path_client.h"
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

}  // namespace
}  // namespace hlfs
