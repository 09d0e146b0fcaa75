// Map distribution, replacement, removal and forced recovery.
#include <gmock/gmock.h>

#include "cluster_map/map_queries.h"
#include "history/workload/operations.h"
#include "simulation/background_load.h"
#include "simulation/cluster/three_voters.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::Contains;
using testing::Field;

SimulatedClusterOptions make_options(size_t server_count, uint64_t seed = 1) {
  SimulatedClusterOptions options{.seed = seed, .server_count = server_count};
  options.server.cluster.replacement_timeout = 10s;
  return options;
}

void create_files(SimulatedCluster& cluster) {
  SimulatedClient& client = cluster.add_client();
  for (uint64_t index = 0; index < 60; ++index) {
    ASSERT_OK(cluster.execute(client, history::make_create({kRootId, std::to_string(index)}, 200, index)));
  }
}

ClusterStatus get_status(SimulatedCluster& cluster) {
  return cluster.run_task(cluster.get_admin().get_status()).value();
}

auto has_problem(const char* code) { return Field(&ClusterStatus::problems, Contains(Field(&Problem::code, code))); }

TEST(MapDistributionTest, NewVersionReachesEveryServerAtOnceDespiteCrashedRelays) {
  SimulatedCluster cluster(make_options(100));
  for (size_t index = 7; index < 100; index += 7) cluster.get_server(index).crash();
  proto::ChangeClusterRequest request;
  request.set_bytes_per_second(5);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  cluster.get_simulator().run_for(100ms);
  for (size_t index = 0; index < 100; ++index) {
    Server* server = cluster.get_server(index).find_server();
    EXPECT_TRUE(server == nullptr || server->get_maps().get_map()->rebalance().bytes_per_second() == 5) << index;
  }
}

TEST(MapDistributionTest, IdleMessagesPerServerDoNotGrowWithTheCluster) {
  const auto count_messages_per_server = [](size_t server_count) {
    SimulatedCluster cluster(make_options(server_count));
    cluster.get_simulator().run_for(5s);
    const uint64_t initial_count = cluster.get_network().get_message_count();
    cluster.get_simulator().run_for(10s);
    return (cluster.get_network().get_message_count() - initial_count) / server_count;
  };
  EXPECT_LE(count_messages_per_server(200), count_messages_per_server(10));
}

TEST(MapDistributionTest, ShardsServeAcrossARestartWhileTheMapGroupIsDown) {
  SimulatedCluster cluster(make_options(3));
  use_three_voters(cluster);
  ASSERT_OK(cluster.run_task(cluster.add_servers(3)));
  cluster.get_simulator().run_for(1s);
  for (size_t index = 0; index < 6; ++index) cluster.get_server(index).crash(CrashMode::kPowerLoss);
  for (size_t index = 3; index < 6; ++index) cluster.get_server(index).start();
  for (uint32_t shard = 3; shard < 6; ++shard) {
    Router& router = cluster.get_admin().get_router();
    ShardCall call{.deadline = router.get_runtime().get_time() + 30s};
    call.request.mutable_get_report();
    EXPECT_OK(cluster.run_task(router.call_shard(ShardId{shard}, call)));
  }
  EXPECT_THAT(get_status(cluster), has_problem("MAP_UNAVAILABLE"));
  EXPECT_EQ(get_status(cluster).rebalance.state, "running");
}

TEST(ReplacementTest, FailedServerIsDrainedAndIsUsedAgainWhenItReturns) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster(make_options(5, seed));
    create_files(cluster);
    cluster.get_server(0).crash(CrashMode::kPowerLoss);
    cluster.get_simulator().run_for(30s);
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
    EXPECT_EQ(get_status(cluster).servers[0].state, "failed");
    EXPECT_EQ(get_status(cluster).servers[0].file_count, 0);

    // Every group has three live replicas again, so a second loss stops none.
    cluster.get_server(1).crash(CrashMode::kPowerLoss);
    EXPECT_OK(cluster.run_task(cluster.get_admin().wait_until_serving(8s)));
    cluster.heal_faults();
    cluster.get_simulator().run_for(30s);
    ASSERT_OK(cluster.check_final_state());
    EXPECT_GT(get_status(cluster).servers[0].file_count, 0);
  }
}

TEST(ReplacementTest, ServerWithoutABlobDiskIsReplacedUntilItHasOne) {
  SimulatedClusterOptions options = make_options(5);
  options.blob_drives.resize(1);
  SimulatedCluster cluster(options);
  create_files(cluster);
  SimulatedDrive& drive = cluster.get_server(0).get_drives().get_blob_drive(0);
  drive.get_options().error_probability = 1;
  cluster.get_simulator().run_for(30s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min))) << cluster.describe_state();
  EXPECT_EQ(get_status(cluster).servers[0].state, "failed");
  EXPECT_EQ(get_status(cluster).servers[0].file_count, 0);
  EXPECT_THAT(get_status(cluster), has_problem("DISK_FAILED"));

  drive.replace_device();
  cluster.heal_faults();
  cluster.get_simulator().run_for(30s);
  ASSERT_OK(cluster.check_final_state());
  EXPECT_GT(get_status(cluster).servers[0].file_count, 0);
}

TEST(ReplacementTest, ShardDrainsAlthoughItsRebuildLacksSpaceForTheNextBlob) {
  SimulatedCluster cluster(make_options(6));
  Simulator& simulator = cluster.get_simulator();
  Client& client = cluster.add_client().get_client();
  const Buffer content(std::string(1 << 20, 'x'));
  for (int index = 0; index < 30; ++index)
    ASSERT_OK(cluster.run_task(client.create({kRootId, std::to_string(index)}, {}, content)));
  ASSERT_GT(get_status(cluster).servers[5].file_count, 0);
  const proto::ShardRecord old_shard = cluster.fetch_map().value()->shards(5);
  cluster.get_server(5).crash(CrashMode::kPowerLoss);
  const MapCache& maps = cluster.get_server(0).find_server()->get_maps();
  ASSERT_TRUE(simulator.run_until([&] { return maps.get_map()->shards(5).is_moving(); }, 1min));
  const uint32_t new_member = maps.get_map()->shards(5).members(2);
  ASSERT_FALSE(contains_id(old_shard.members(), new_member));
  SimulatedDrive& drive = cluster.get_server(new_member).get_drive();
  // A tenth of the capacity is the reserve.
  drive.get_options().capacity_bytes = (drive.get_used_bytes() + content.size() / 2) * 10 / 9;

  simulator.run_for(1min);
  EXPECT_EQ(get_status(cluster).servers[5].file_count, 0) << cluster.describe_state();
  ASSERT_OK(cluster.check_convergence());
}

TEST(ReplacementTest, NothingMovesWhileManyServersAreDown) {
  SimulatedCluster cluster(make_options(9));
  create_files(cluster);
  const uint64_t version = get_status(cluster).map_version;
  for (const size_t index : {4, 6, 8}) cluster.get_server(index).crash(CrashMode::kPowerLoss);
  cluster.get_simulator().run_for(1min);
  EXPECT_THAT(get_status(cluster), has_problem("REPLACEMENT_SUSPENDED"));
  EXPECT_EQ(get_status(cluster).map_version, version);
  EXPECT_OK(cluster.check_final_state());
}

TEST(RemovalTest, RemovalAndGrowthOverlapUnderLoad) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster(make_options(6, seed));
    create_files(cluster);
    SimulatedClient& client = cluster.add_client();
    BackgroundLoad load(cluster, kRootId, 3);
    load.populate_tree(client, 50);
    load.start_client();
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{0}, ServerId{1}, ServerId{2}})));
    ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
    ASSERT_OK(cluster.run_task(cluster.add_servers(2)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(5min)));
    ASSERT_OK(load.stop());
    EXPECT_EQ(load.count_unknown_outcomes(), 0);
    cluster.get_simulator().run_for(1s);
    for (size_t index = 0; index < 3; ++index) {
      EXPECT_THAT(cluster.get_server(index).find_server()->find_replica_host()->list_replicas(), testing::IsEmpty());
      cluster.destroy_server(index);
    }
    ASSERT_OK(cluster.check_final_state());
    EXPECT_TRUE(get_status(cluster).is_healthy);
  }
}

TEST(RemovalTest, ClusterServesThroughManyCyclesOfGrowthAndRemoval) {
  SimulatedCluster cluster(make_options(3));
  create_files(cluster);
  for (uint32_t cycle = 0; cycle < 25; ++cycle) {
    SCOPED_TRACE(cycle);
    ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{cycle}})));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(5min)));
    ASSERT_OK(cluster.run_fsck());
  }
  EXPECT_OK(cluster.check_final_state());
}

TEST(RecoveryTest, OperatorUnblocksTheMapGroupAndTheShardsAfterATotalPowerLoss) {
  for (const size_t server_count : {3, 4, 7}) {
    SCOPED_TRACE(server_count);
    SimulatedCluster cluster(make_options(server_count));
    if (server_count >= 5) use_three_voters(cluster);
    create_files(cluster);
    for (size_t index = 0; index < server_count; ++index) cluster.get_server(index).crash(CrashMode::kPowerLoss);
    cluster.destroy_server(0);
    cluster.heal_faults();
    cluster.get_simulator().run_for(1min);
    EXPECT_THAT(get_status(cluster), has_problem("SHARD_BLOCKED"));
    ASSERT_OK_AND_ASSIGN(const auto groups, cluster.run_task(cluster.get_admin().recover_without({ServerId{0}})));
    EXPECT_THAT(groups, testing::IsSupersetOf({kMapShard, ShardId{0}}));
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{0}})));
    EXPECT_OK(cluster.check_final_state());
  }
}

TEST(RecoveryTest, DiskFromTheTimeOfOneServerGivesNoOutdatedAnswer) {
  const ExpectedEvents events{"server.outdated_sole_server_refused", "raft.obsolete_sole_voter_detected"};
  for (const bool is_partitioned : {false, true}) {
    SCOPED_TRACE(is_partitioned);
    SimulatedCluster cluster(make_options(1));
    create_files(cluster);
    SimulatedServer& server = cluster.get_server(0);
    cluster.get_simulator().run_for(1s);
    const auto old_image = server.get_drive().save_image();
    ASSERT_OK(cluster.run_task(cluster.add_servers(2)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
    SimulatedClient& client = cluster.add_client();
    const auto get_name = [](int index) { return EntryName{kRootId, std::to_string(index)}; };
    for (int index = 0; index < 60; ++index) ASSERT_OK(cluster.execute(client, history::make_unlink(get_name(index))));

    server.crash();
    server.get_drive().restore_image(*old_image);
    server.get_witness().version = 0;  // The whole machine is restored.
    server.get_witness().erase_progress();
    for (size_t peer = 1; is_partitioned && peer < 3; ++peer)
      cluster.get_network().partition(server.get_process(), cluster.get_server(peer).get_process());
    server.start();
    cluster.get_simulator().run_for(is_partitioned ? 3s : 100ms);
    for (int index = 0; index < 60; ++index)
      EXPECT_ERROR(cluster.execute(client, history::make_lookup(get_name(index))), ErrorCode::kNotFound);
    EXPECT_OK(cluster.check_final_state());
  }
}

}  // namespace
}  // namespace hlfs
