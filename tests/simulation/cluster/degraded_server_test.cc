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

TEST(DegradedServerTest, JoinBesideAHungDiskCreatesItsShardsOnWorkingServers) {
  for (const size_t server_count : {3, 5}) {
    SCOPED_TRACE(server_count);
    SimulatedCluster cluster({.server_count = server_count});
    write_files(cluster, 10, 100'000);
    for (const size_t hung_index : {1, 2}) {
      cluster.get_server(hung_index).get_drive().get_options().is_hung = true;
      ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
      const ClusterMapHandle map = cluster.fetch_map().value();
      const proto::ShardRecord& shard = *map->shards().rbegin();
      EXPECT_FALSE(shard.needs_bootstrap());
      const proto::ReplicaStatus status = cluster.get_server(map->servers_size() - 1)
                                              .find_server()
                                              ->find_replica_host()
                                              ->get_status(ShardId{shard.id()})
                                              .value();
      EXPECT_GE(status.voters_size(), 3);
      EXPECT_THAT(status.voters(), testing::Not(testing::Contains(hung_index)));
      cluster.get_server(hung_index).get_drive().get_options().is_hung = false;
      ASSERT_OK(cluster.check_convergence());
    }
    ASSERT_OK_AND_ASSIGN(const FsckReport report, cluster.run_fsck(/*verify_content=*/true));
    EXPECT_EQ(report.file_count, 10);
  }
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

Task<> write_small_files_until_full(PathClient& client, size_t writer_index) {
  Result<Attributes> result;
  for (size_t index = 0; result; ++index) {
    result = co_await client.write_file(fmt::format("/{}-{}", writer_index, index), Buffer(std::string(16'000, 'x')));
  }
  EXPECT_ERROR(result, ErrorCode::kNoSpace);
}

TEST(DegradedServerTest, SmallFilesThatOutpaceTheFlushesLeaveAQuarterOfTheReserve) {
  constexpr uint64_t kCapacityBytes = 200 << 20;
  SimulatedCluster cluster({.server_count = 3,
                            .shards_per_server = 8,
                            .server = {.cluster_id = 1},
                            .drive = {.capacity_bytes = kCapacityBytes, .log_latency = 4ms, .job_latency = 20ms}});
  PathClient client(cluster.add_client().get_client());
  TaskScope writers;
  for (size_t index = 0; index < 3; ++index) cluster.get_server(index).get_drive().get_options().job_latency = 100ms;
  for (size_t index = 0; index < 12; ++index) writers.spawn(write_small_files_until_full(client, index));
  cluster.run_task(writers.wait_until_empty());
  cluster.get_simulator().run_for(20s);
  uint64_t free_bytes = 0;
  for (size_t index = 0; index < 3; ++index)
    free_bytes += kCapacityBytes - cluster.get_server(index).get_drive().get_used_bytes();
  EXPECT_GT(free_bytes / 3, DiskSpace{.capacity_bytes = kCapacityBytes}.get_reserved_bytes() / 4);
}

}  // namespace
}  // namespace hlfs
