// `cluster recover` never overrides a log of a server that is up.
#include <gmock/gmock.h>

#include "admin/cluster_restore.h"
#include "client/path_client.h"
#include "history/workload/operations.h"
#include "simulation/cluster/three_voters.h"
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
    exclude_third_server(cluster, [&] { exclude_servers({2}); });
    request_voter_count(cluster, 5);
    cluster.get_simulator().run_for(5s);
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

// The shards of these three servers lose what `lose_changes` does.
void recover_from_lagging_server(SimulatedCluster& cluster, size_t lagging_index, const std::vector<ServerId>& lost_ids,
                                 const std::function<void()>& lose_changes) {
  cluster.get_simulator().run_for(1s);
  cluster.get_server(lagging_index).crash();
  lose_changes();
  for (const size_t index : lost_ids) {
    cluster.get_server(index).crash();
    cluster.get_server(index).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without(lost_ids)));
}

std::string make_path(const char* prefix, int index) { return fmt::format("/{}{}", prefix, index); }

// Returns the new data versions of 20 files.
std::vector<uint64_t> overwrite_files(SimulatedCluster& cluster) {
  PathClient paths(cluster.add_client().get_client());
  std::vector<uint64_t> versions;
  for (int index = 0; index < 20; ++index) {
    const auto file = cluster.run_task(paths.open_file(make_path("a", index), {.may_create = true})).value();
    EXPECT_OK(cluster.run_task(file->write(0, Buffer("x"))));
    EXPECT_OK(cluster.run_task(file->close()));
    versions.push_back(cluster.run_task(paths.get_attributes(make_path("a", index))).value().data_version());
  }
  return versions;
}

// A client caches content by that version, and may never ask the shard again that has lost it.
TEST(ForcedRecoveryTest, LostDataVersionDoesNotRepeat) {
  SimulatedCluster cluster({.server_count = 4});
  overwrite_files(cluster);
  std::vector<uint64_t> lost_versions;
  recover_from_lagging_server(cluster, 2, {ServerId{0}, ServerId{1}},
                              [&] { lost_versions = overwrite_files(cluster); });
  ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
  EXPECT_THAT(overwrite_files(cluster), testing::Pointwise(testing::Gt(), lost_versions));
}

// The command cannot tell that the disk of server 1 is old, so no shard awaits a rebuild.
TEST(ForcedRecoveryTest, DataVersionDoesNotRepeatAfterAnUnrecognizedLoss) {
  SimulatedCluster cluster({.server_count = 3});
  overwrite_files(cluster);
  cluster.get_simulator().run_for(1s);
  const auto image = cluster.get_server(1).get_drive().save_image();
  cluster.get_server(2).crash();
  const std::vector<uint64_t> lost_versions = overwrite_files(cluster);
  cluster.get_server(1).crash();
  cluster.destroy_server(0);
  cluster.get_server(1).get_drive().restore_image(*image);
  cluster.get_server(1).get_witness().erase_progress();
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{0}})));
  ASSERT_TRUE(std::ranges::none_of(cluster.fetch_map().value()->shards(), &proto::ShardRecord::awaits_rebuild));
  EXPECT_THAT(overwrite_files(cluster), testing::Pointwise(testing::Gt(), lost_versions));
}

TEST(ForcedRecoveryTest, RepairRevivesNoFileThatWasUnlinkedAfterTheRecovery) {
  constexpr int kFileCount = 60;
  for (const Duration repair_delay : {Duration(0s), Duration(1min)}) {
    SCOPED_TRACE(to_seconds(repair_delay));
    SimulatedCluster cluster({.server_count = 6});
    use_three_voters(cluster);
    PathClient writer(cluster.add_client().get_client());
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_OK(cluster.run_task(writer.write_file(make_path("a", index), Buffer("x"))));
      ASSERT_OK(cluster.run_task(writer.link(make_path("a", index), make_path("b", index))));
    }
    // The root's shard loses nothing.
    const ClusterMapHandle map = cluster.fetch_map().value();
    const auto is_root_member = [&map](uint32_t id) { return contains_id(map->shards(0).members(), id); };
    const auto shard = std::ranges::find_if(map->shards(), [&](const proto::ShardRecord& record) {
      return std::ranges::count_if(record.members(), is_root_member) == 1;
    });
    ASSERT_NE(shard, map->shards().end());
    std::vector<ServerId> lost_ids(shard->members().begin(), shard->members().end());
    std::erase_if(lost_ids, is_root_member);
    recover_from_lagging_server(cluster, *std::ranges::find_if(shard->members(), is_root_member), lost_ids, [&] {
      for (int index = 0; index < kFileCount; ++index)
        ASSERT_OK(cluster.run_task(writer.unlink(make_path("a", index))));
      cluster.get_simulator().run_for(10s);
    });
    Client& client = cluster.add_client({.operation_timeout = 1s}).get_client();
    std::vector<int> unlinked_indexes;
    for (int index = 0; index < kFileCount; ++index) {
      if (cluster.run_task(client.unlink({kRootId, fmt::format("b{}", index)}))) unlinked_indexes.push_back(index);
    }
    ASSERT_GT(unlinked_indexes.size(), 10);
    cluster.get_simulator().run_for(repair_delay);
    ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
    ASSERT_OK(cluster.check_convergence());
    PathClient reader(cluster.add_client().get_client());
    for (const int index : unlinked_indexes)
      EXPECT_ERROR(cluster.run_task(reader.get_attributes(make_path("b", index))), ErrorCode::kNotFound);
  }
}

TEST(ForcedRecoveryTest, GroupsWhoseRowsPredateTheEndOfAMoveGetAllTheirMembers) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedClusterOptions options{.seed = seed, .server_count = 5, .shards_per_server = 2};
    options.server.replication = {};
    SimulatedCluster cluster(options);
    if (seed % 4 < 2) use_three_voters(cluster);
    create_files(cluster);
    cluster.get_simulator().run_for(65s);
    ASSERT_OK(cluster.run_task(cluster.add_servers(1 + seed % 3)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_until_healthy(1min)));
    cluster.get_simulator().run_for(1s);  // A new shard flushes its first configuration.
    std::vector<ServerId> ids;
    for (ServerId id; id < cluster.get_server_count(); ++id.value) {
      cluster.get_server(ids.emplace_back(id)).crash();
      SimulatedDrive& drive = cluster.get_server(id).get_drive();
      for (const std::string& path : drive.list_paths("log/")) drive.corrupt_file(path, 0);
      if (id == 5 && seed % 2 == 0) drive.wipe();
    }
    cluster.heal_faults();
    cluster.get_simulator().run_for(5s);
    ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without(ids))) << cluster.describe_state();
    ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
    EXPECT_OK(cluster.run_task(cluster.get_admin().wait_until_healthy(1min)));
  }
}

TEST(ForcedRecoveryTest, ShardWithoutAnyLogFailsEarlyWithRemedy) {
  SimulatedCluster cluster({.server_count = 6});
  use_three_voters(cluster);
  const ClusterMapHandle map = cluster.fetch_map().value();
  const std::vector<ServerId> ids(map->shards(3).members().begin(), map->shards(3).members().end());
  for (const ServerId id : ids) {
    cluster.get_server(id).crash();
    cluster.get_server(id).get_drive().wipe();
  }
  cluster.heal_faults();
  const auto result = cluster.run_task(cluster.get_admin().recover_without(ids, 20s));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("hlfs cluster restore --accept-data-loss"));
  ASSERT_OK(
      cluster.run_task(restore_cluster(cluster.get_simulator(), cluster.get_admin(), {.accepts_data_loss = true})));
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
