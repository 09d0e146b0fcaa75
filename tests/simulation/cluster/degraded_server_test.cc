// Operations that must not depend on one server's free space, or on the map group.
#include <gmock/gmock.h>

#include "client/path_client.h"
#include "cluster_map/map_queries.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

void write_files(SimulatedCluster& cluster, size_t file_count, size_t file_bytes) {
  PathClient client(cluster.add_client().get_client());
  for (size_t index = 0; index < file_count; ++index) {
    ASSERT_OK(cluster.run_task(client.write_file(fmt::format("/{}", index), Buffer(std::string(file_bytes, 'x')))));
  }
}

TEST(DegradedServerTest, ContentIsVerifiedWithoutALeaderOfTheMapGroup) {
  SimulatedCluster cluster({.server_count = 3});
  write_files(cluster, 10, 100'000);
  for (const size_t index : {0, 1, 2}) cluster.get_server(index).crash();
  for (const size_t index : {0, 1}) {
    cluster.get_server(index).get_drive().corrupt_file(fmt::format("replicas/{}/rows/current", kMapShard), 0);
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(10s);
  ASSERT_FALSE(cluster.run_task(cluster.get_admin().change_cluster({}, 5s)));
  ASSERT_OK_AND_ASSIGN(const FsckReport report, cluster.run_fsck(/*verify_content=*/true));
  EXPECT_EQ(report.file_count, 10);
}

TEST(DegradedServerTest, ReturnedServerGetsItsShardOnlyOnceThatFits) {
  SimulatedCluster cluster({.server_count = 5});
  write_files(cluster, 100, 1 << 20);
  proto::ChangeClusterRequest request;
  request.set_is_paused(true);
  request.set_replacement_timeout_ms(1000);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  SimulatedServer& server = cluster.get_server(4);
  server.crash();
  cluster.get_simulator().run_for(30s);
  const auto fetch_shard = [&] { return cluster.fetch_map().value()->shards(4); };
  ASSERT_FALSE(contains_id(list_hosts(fetch_shard()), 4));

  server.get_drive().wipe();
  server.get_drive().get_options().capacity_bytes = 8 << 20;
  server.start();
  cluster.get_simulator().run_for(60s);
  EXPECT_FALSE(fetch_shard().is_moving());
  EXPECT_FALSE(server.find_server()->get_status(/*includes_reports=*/false).is_full());

  server.get_drive().get_options().capacity_bytes = DriveOptions().capacity_bytes;
  cluster.get_simulator().run_for(30s);
  EXPECT_EQ(fetch_shard().members(0), 4);
}

}  // namespace
}  // namespace hlfs
