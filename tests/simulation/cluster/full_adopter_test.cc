#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

// The parameter is the number of shards per server.
class FullAdopterTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(, FullAdopterTest, testing::Values(1, 8));

// The weight change gives buckets to full shards, and the join leaves some of them there.
TEST_P(FullAdopterTest, JoinRelievesAFullClusterAfterAWeightChange) {
  constexpr size_t kFileCount = 300;
  SimulatedCluster cluster({.server_count = 3, .shards_per_server = GetParam(), .server = {.cluster_id = 1}});
  PathClient client(cluster.add_client().get_client());
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster.run_task(client.write_file(fmt::format("/{}", index), Buffer(std::string(200'000, 'x')))));
  }
  for (size_t index = 0; index < 3; ++index) {
    SimulatedDrive& drive = cluster.get_server(index).get_drive();
    drive.get_options().capacity_bytes = drive.get_used_bytes() * 111 / 100;  // The reserve is a tenth.
  }
  cluster.get_simulator().run_for(5s);
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(0);
  request.mutable_server_change()->set_weight(cluster.fetch_map().value()->servers(0).weight() * 2);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  ASSERT_FALSE(cluster.run_task(cluster.get_admin().wait_for_rebalance(10s)));

  ASSERT_OK(cluster.run_task(cluster.add_servers(3)));
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(2min)));
  EXPECT_OK(cluster.check_convergence());
  EXPECT_EQ(cluster.run_fsck().value().file_count, kFileCount);
}

}  // namespace
}  // namespace hlfs
