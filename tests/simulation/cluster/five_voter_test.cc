// What a cluster with five voters for each group tolerates without an operator.
#include <gmock/gmock.h>

#include <set>

#include "client/orphan_feed.h"
#include "client/path_client.h"
#include "cluster_map/map_queries.h"
#include "history/workload/operations.h"
#include "simulation/background_load.h"
#include "simulation/cluster/three_voters.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr uint64_t kFileBytes = 2000;

class FiveVoterCluster {
 public:
  FiveVoterCluster(size_t server_count, uint64_t seed, Duration replacement_timeout = 5min)
      : cluster(make_options(server_count, seed, replacement_timeout)) {
    create_and_read_files(1s);
  }

  // Creates 20 files, and reads all files. Each call must succeed within `timeout`.
  void create_and_read_files(Duration timeout) {
    for (int count = 0; count < 20; ++count) {
      const uint64_t index = file_ids_.size();
      const Instant start_time = simulator.get_time();
      ASSERT_OK(cluster.execute(client_, history::make_create({kRootId, std::to_string(index)}, kFileBytes, index)));
      EXPECT_LT(to_seconds(simulator.get_time() - start_time), to_seconds(timeout));
      ASSERT_OK_AND_ASSIGN(const Attributes attributes,
                           cluster.run_task(paths_.get_attributes(fmt::format("/{}", index))));
      file_ids_.emplace_back(attributes.file_id());
    }
    read_files(timeout);
  }

  void read_files(Duration timeout) {
    for (const FileId file_id : file_ids_) {
      const Instant start_time = simulator.get_time();
      ASSERT_OK(cluster.execute(client_, history::make_read(file_id, 0, kFileBytes)));
      EXPECT_LT(to_seconds(simulator.get_time() - start_time), to_seconds(timeout));
    }
  }

  // Checks the committed configurations, not only the map.
  void wait_for_voter_count(int voter_count) {
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(5min)));
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      Server* server = cluster.get_server(index).find_server();
      if (server == nullptr) continue;
      const proto::ServerStatus status = server->get_status(/*includes_reports=*/false);
      for (const proto::ReplicaStatus& replica : status.replicas()) {
        if (replica.is_serving()) EXPECT_EQ(replica.voters_size(), voter_count) << replica.ShortDebugString();
      }
    }
  }

  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();

 private:
  static SimulatedClusterOptions make_options(size_t server_count, uint64_t seed, Duration replacement_timeout) {
    SimulatedClusterOptions options{.seed = seed, .server_count = server_count};
    options.server.cluster.replacement_timeout = replacement_timeout;
    options.server.replication.bulk_timeout = ReplicationOptions().bulk_timeout;
    options.client.content_cache_bytes = 1;
    return options;
  }

  SimulatedClient& client_ = cluster.add_client();
  PathClient paths_{client_.get_client()};
  std::vector<FileId> file_ids_;
};

TEST(FiveVoterTest, ReadsNeedNoRoundOfHeartbeats) {
  FiveVoterCluster test(5, 1);
  test.simulator.run_for(5s);
  const uint64_t round_count = get_event_counts().at("raft.confirmation_round_started");
  for (int count = 0; count < 10; ++count) test.read_files(1s);
  EXPECT_EQ(get_event_counts().at("raft.confirmation_round_started"), round_count);
}

TEST(FiveVoterTest, CommitMarkersAndOrphanListsNeedNoRoundOfHeartbeats) {
  FiveVoterCluster test(7, 1);
  SimulatedClient& client = test.cluster.add_client();
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(test.cluster.execute(
        client, history::make_link({kRootId, std::to_string(index)}, {kRootId, fmt::format("link{}", index)})));
  }
  for (const char* name : {"link0", "0"})
    ASSERT_OK(test.cluster.execute(client, history::make_unlink({kRootId, name})));
  const ExpectedEvents events{"transaction.query_released_marker"};
  const uint64_t round_count = get_event_counts().at("raft.confirmation_round_started");
  OrphanFeed feed(client.get_client().get_router());
  std::set<FileId> orphan_ids;
  for (int count = 0; count < 50; ++count) {
    for (const FileId file_id : test.cluster.run_task(feed.fetch_orphans())) orphan_ids.insert(file_id);
    test.simulator.run_for(100ms);
  }
  EXPECT_EQ(orphan_ids.size(), 1);
  EXPECT_EQ(get_event_counts().at("raft.confirmation_round_started"), round_count);
  EXPECT_OK(test.cluster.check_final_state());
}

TEST(FiveVoterTest, AnyTwoOfSevenServersFail) {
  for (size_t first = 0; first < 7; ++first) {
    for (size_t second = 0; second < first; ++second) {
      SCOPED_TRACE(fmt::format("servers {} and {}", first, second));
      FiveVoterCluster test(7, 7 * first + second);
      for (const size_t index : {first, second}) test.cluster.get_server(index).crash(CrashMode::kPowerLoss);
      test.create_and_read_files(2s);
      ASSERT_OK(test.cluster.check_final_state());
    }
  }
}

TEST(FiveVoterTest, AnyServerStaysDownAfterPowerLoss) {
  for (size_t lost_index = 0; lost_index < 5; ++lost_index) {
    SCOPED_TRACE(lost_index);
    FiveVoterCluster test(5, lost_index);
    for (size_t index = 0; index < 5; ++index) test.cluster.get_server(index).crash(CrashMode::kPowerLoss);
    for (size_t index = 0; index < 5; ++index) {
      if (index != lost_index) test.cluster.get_server(index).start();
    }
    test.create_and_read_files(3s);
    ASSERT_OK(test.cluster.check_final_state());
  }
}

TEST(FiveVoterTest, GrowthAndRebuildsFinishAfterLossOfTwoServers) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    FiveVoterCluster test(7, seed, /*replacement_timeout=*/10s);
    ASSERT_OK(test.cluster.run_task(test.cluster.add_servers(3)));
    for (const size_t index : {seed, (seed + 1 + seed % 3) % 10}) test.cluster.destroy_server(index);
    test.create_and_read_files(5s);
    test.simulator.run_for(15s);
    test.wait_for_voter_count(5);
    ASSERT_OK(test.cluster.check_final_state());
  }
}

TEST(FiveVoterTest, RecoveryOfTwoServersSucceedsAfterPowerLoss) {
  for (uint32_t index = 0; index < 6; ++index) {
    SCOPED_TRACE(index);
    FiveVoterCluster test(6, index);
    const std::vector ids{ServerId{index}, ServerId{(index + 1 + index / 3) % 6}};
    for (const ServerId id : ids) test.cluster.destroy_server(id);
    for (uint32_t id = 0; id < 6; ++id) {
      if (!contains_id(ids, id)) test.cluster.get_server(id).crash(CrashMode::kPowerLoss);
    }
    test.cluster.heal_faults();
    ASSERT_OK(test.cluster.run_task(test.cluster.get_admin().recover_without(ids, 15s)));
    test.create_and_read_files(5s);
  }
}

// Servers 0 and 1 are passive, and lack the files.
TEST(FiveVoterTest, LastTwoServersOfSlowShutdownAreLost) {
  for (const bool are_replaced : {false, true}) {
    SCOPED_TRACE(are_replaced);
    FiveVoterCluster test(5, 1);
    for (size_t index = 0; index < 5; ++index) {
      if (index == 2) test.create_and_read_files(5s);
      test.cluster.get_server(index).request_stop();
      test.simulator.run_for(10s);
    }
    for (const size_t index : {3, 4})
      are_replaced ? test.cluster.get_server(index).get_drive().wipe() : test.cluster.destroy_server(index);
    test.cluster.heal_faults();
    test.simulator.run_for(5s);
    if (!are_replaced)
      ASSERT_OK(test.cluster.run_task(test.cluster.get_admin().recover_without({ServerId{3}, ServerId{4}}, 15s)));
    test.create_and_read_files(5s);
  }
}

TEST(FiveVoterTest, ShardThatCannotCommitDoesNotCountAsServing) {
  FiveVoterCluster test(5, 1);
  for (const size_t index : {2, 3, 4}) test.cluster.get_server(index).get_drive().get_options().is_hung = true;
  SimulatedClient& client = test.cluster.add_client({.operation_timeout = 10s});
  ASSERT_FALSE(test.cluster.execute(client, history::make_create_directory({kRootId, "directory"})));
  EXPECT_FALSE(test.cluster.run_task(test.cluster.get_admin().get_status()).value().is_serving);
  EXPECT_OK(test.cluster.check_final_state());
}

TEST(FiveVoterTest, RecoveryOfMajorityThatIsDownFailsEarlyWithRemedy) {
  for (const uint32_t server_count : {3, 5}) {
    SCOPED_TRACE(server_count);
    FiveVoterCluster test(server_count, 1);
    test.simulator.run_for(1s);
    std::vector<ServerId> ids;
    while (2 * ids.size() < server_count) test.cluster.get_server(ids.emplace_back(ids.size())).crash();
    const Instant start_time = test.simulator.get_time();
    const auto result = test.cluster.run_task(test.cluster.get_admin().recover_without(ids));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("has no majority without servers 0, 1"));
    EXPECT_LT(test.simulator.get_time() - start_time, 20s);

    for (const ServerId id : ids) test.cluster.get_server(id).get_drive().wipe();
    test.cluster.heal_faults();
    ASSERT_OK(test.cluster.run_task(test.cluster.get_admin().recover_without(ids)));
    ASSERT_OK(test.cluster.run_task(test.cluster.rebuild_rows()));
    EXPECT_OK(test.cluster.run_task(test.cluster.get_admin().wait_until_serving(10s)));
  }
}

TEST(FiveVoterTest, ReturnedServerReportsNoMissingBlobsBesideDeadServer) {
  for (size_t index = 0; index < 5; ++index) {
    SCOPED_TRACE(index);
    FiveVoterCluster test(5, index);
    test.cluster.get_server(index).crash(CrashMode::kPowerLoss);
    test.create_and_read_files(5s);
    test.cluster.destroy_server((index + 1) % 5);
    test.cluster.get_server(index).start();
    test.create_and_read_files(5s);
    test.simulator.run_for(5s);
    ASSERT_OK_AND_ASSIGN(const ClusterStatus status, test.cluster.run_task(test.cluster.get_admin().get_status()));
    for (const Problem& problem : status.problems) EXPECT_NE(problem.code, "BLOBS_MISSING") << problem.cause;
  }
}

TEST(FiveVoterTest, EachServerLosesPowerDuringChangeOfVoterCount) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    FiveVoterCluster test(6, seed);
    SimulatedServer& server = test.cluster.get_server(seed % 6);
    for (const int voter_count : {3, 5}) {
      request_voter_count(test.cluster, voter_count);
      test.simulator.run_for(test.simulator.generate_duration(0s, 400ms));
      server.crash(CrashMode::kPowerLoss);
      test.create_and_read_files(2s);
      server.start();
      // A group that had finished its move has excluded the server, and no rebalance covers its return.
      ASSERT_OK(test.cluster.run_task(test.cluster.get_admin().wait_until_healthy(1min)));
      test.wait_for_voter_count(voter_count);
    }
    ASSERT_OK(test.cluster.check_final_state());
  }
}

}  // namespace
}  // namespace hlfs
