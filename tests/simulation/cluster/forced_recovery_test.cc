// `cluster recover` never overrides a log of a server that is up.
#include <gmock/gmock.h>

#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

void create_files(SimulatedCluster& cluster) {
  SimulatedClient& client = cluster.add_client();
  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_OK(cluster.execute(client, history::make_create({kRootId, std::to_string(index)}, 200, index)));
  }
}

// Stops all servers. Server 1 then lacks the files, and server 2 is empty.
void prepare_outage(SimulatedCluster& cluster) {
  cluster.get_simulator().run_for(1s);
  cluster.get_server(1).crash(CrashMode::kPowerLoss);
  create_files(cluster);
  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.get_server(index).crash();
  cluster.get_server(2).get_drive().wipe();
}

TEST(ForcedRecoveryTest, ServerThatIsReadingItsLogIsNotLost) {
  SimulatedCluster cluster({.server_count = 3});
  prepare_outage(cluster);
  cluster.heal_faults();
  SimulatedServer& server = cluster.get_server(0);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return server.find_server()->get_id().has_value(); }, 1s));
  server.get_drive().get_options().is_hung = true;
  cluster.get_simulator().run_for(5s);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().get_status())->problems,
              testing::Contains(testing::Field(&Problem::code, "SERVER_STARTING")));

  const auto groups = cluster.run_task(cluster.get_admin().recover_without({ServerId{0}}));
  EXPECT_ERROR(groups, ErrorCode::kInvalidArgument);
  server.get_drive().get_options().is_hung = false;
  EXPECT_OK(cluster.check_final_state());
}

// Servers 0 and 1 have shorter logs in which they still vote. In every third seed, one lost voter stays down.
TEST(ForcedRecoveryTest, LongestLogOfExcludedMembersContinuesAndAwaitsRebuild) {
  const ExpectedEvents events{"raft.longest_log_promoted"};
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster({.seed = seed, .server_count = 5});
    const auto exclude_servers = [&](std::initializer_list<size_t> indexes) {
      for (const size_t index : indexes) {
        // A server that stops learns of its exclusion.
        seed % 4 == 0 ? cluster.get_server(index).crash() : cluster.get_server(index).request_stop();
      }
      cluster.get_simulator().run_for(15s);
    };
    exclude_servers({0, 1});
    create_files(cluster);
    for (SimulatedClient& client : cluster.get_clients()) client.crash();
    cluster.get_simulator().run_for(5s);
    exclude_servers({2});
    for (const size_t index : {3, 4}) {
      cluster.get_server(index).crash();
      cluster.get_server(index).get_drive().wipe();
    }
    for (size_t index = 0; index < (seed % 3 == 0 ? 4 : 5); ++index) cluster.get_server(index).start();
    cluster.get_simulator().run_for(5s);
    ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{3}, ServerId{4}})));
    EXPECT_TRUE(std::ranges::all_of(cluster.fetch_map().value()->shards(), &proto::ShardRecord::awaits_rebuild));
    ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
    ASSERT_OK(cluster.check_final_state());
  }
}

TEST(ForcedRecoveryTest, ServerThatHasLostOneReplicaKeepsItsOtherLogs) {
  SimulatedCluster cluster({.server_count = 4, .shards_per_server = 4});
  const ClusterMapHandle map = cluster.fetch_map().value();
  const auto damaged_shard = std::ranges::find_if(
      map->shards(), [](const proto::ShardRecord& shard) { return !contains_id(shard.members(), 1); });
  ASSERT_NE(damaged_shard, map->shards().end());
  cluster.get_simulator().run_for(1s);
  const auto image = cluster.get_server(1).get_drive().save_image();
  create_files(cluster);
  // Server 3 will have the only log of the damaged shard.
  cluster.get_simulator().run_for(1s);
  for (size_t index = 0; index < 4; ++index) cluster.get_server(index).crash();
  cluster.get_server(1).get_drive().restore_image(*image);
  cluster.get_server(1).get_witness().erase_progress();
  cluster.get_server(2).get_drive().wipe();
  SimulatedServer& server = cluster.get_server(0);
  server.get_drive().corrupt_file(fmt::format("replicas/{}/rows/current", damaged_shard->id()), 0);
  cluster.heal_faults();
  for (const size_t index : {1, 2}) {
    cluster.get_network().partition(server.get_process(), cluster.get_server(index).get_process());
  }
  cluster.get_simulator().run_for(5s);

  const auto groups = cluster.run_task(cluster.get_admin().recover_without({ServerId{0}, ServerId{2}}, 20s));
  EXPECT_ERROR(groups, ErrorCode::kTimeout);
  // The damaged shard is unblocked only after the map group.
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{0}, ServerId{2}})));
  EXPECT_EQ(cluster.run_task(cluster.rebuild_rows()).value(), 0);
  EXPECT_OK(cluster.check_final_state());
}

void recover_without_first_two_servers(SimulatedCluster& cluster) {
  for (const size_t index : {0, 1}) {
    cluster.get_server(index).crash();
    cluster.get_server(index).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{0}, ServerId{1}})));
  ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
}

TEST(ForcedRecoveryTest, MemberThatKnowsOfItsExclusionRevivesItsGroups) {
  // The crash interrupts the exclusion at any of its steps.
  for (Duration delay = 1ms; delay < 2s; delay = delay * 5 / 4) {
    SCOPED_TRACE(delay / 1us);
    SimulatedCluster cluster({.server_count = 3});
    create_files(cluster);
    cluster.get_simulator().run_for(1s);
    cluster.get_server(2).request_stop();
    cluster.get_simulator().run_for(delay);
    cluster.get_server(2).crash();
    ASSERT_NO_FATAL_FAILURE(recover_without_first_two_servers(cluster));
    ASSERT_OK(cluster.check_final_state());
  }
}

TEST(ForcedRecoveryTest, RecoveryOutlastsTheLeaseOfALeaderThatNeedsTheLostServer) {
  SimulatedCluster cluster;
  create_files(cluster);
  cluster.get_server(1).crash();
  cluster.get_simulator().run_for(5s);
  cluster.get_server(3).request_stop();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !cluster.get_server(3).is_running(); }, 5s));
  cluster.destroy_server(3);
  cluster.heal_faults();
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{3}})));
  cluster.get_simulator().run_for(5s);
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_until_serving(10s)));
}

TEST(ForcedRecoveryTest, IdsOfLostFilesAreNotUsedAgain) {
  SimulatedCluster cluster({.server_count = 3});
  std::set<uint64_t> file_ids;
  for (int round = 0; round < 3; ++round) {
    Client& client = cluster.add_client().get_client();
    cluster.get_simulator().run_for(5s);
    cluster.get_server(2).crash(CrashMode::kPowerLoss);
    for (int index = 0; index < 100; ++index) {
      const EntryName name{kRootId, fmt::format("{}-{}", round, index)};
      ASSERT_OK_AND_ASSIGN(const auto attributes, cluster.run_task(client.create(name, {})));
      ASSERT_TRUE(file_ids.insert(attributes.file_id()).second) << name.name;
    }
    ASSERT_NO_FATAL_FAILURE(recover_without_first_two_servers(cluster));
  }
}

}  // namespace
}  // namespace hlfs
