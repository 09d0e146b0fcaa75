// Several shards per server: layouts, growth, a lost server, and a change of their number.
#include <gmock/gmock.h>

#include <array>
#include <set>

#include "cluster_map/map_queries.h"
#include "history/workload/operations.h"
#include "replication/replica_context.h"
#include "simulation/background_load.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kDirectoryCount = 400;

class ShardsPerServerTest : public testing::Test {
 protected:
  void create_cluster(size_t server_count, uint32_t shards_per_server) {
    SimulatedClusterOptions options{
        .server_count = server_count, .shards_per_server = shards_per_server, .creates_wide_directories = false};
    options.server.cluster.replacement_timeout = 10s;
    client_ = &cluster_.emplace(options).add_client();
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      const auto directory =
          cluster_->execute(*client_, history::make_create_directory({kRootId, std::to_string(index)}));
      names_.push_back({history::get_file_id(directory.value()), "file"});
      ASSERT_OK(cluster_->execute(*client_, history::make_create(names_.back(), 200, index)));
    }
  }

  void TearDown() override { EXPECT_OK(cluster_->check_final_state()); }

  std::vector<ShardId> list_homes() {
    EXPECT_OK(cluster_->run_task(cluster_->get_admin().wait_for_rebalance(5min)));
    std::vector<ShardId> homes(names_.size());
    std::ranges::transform(names_, homes.begin(), [this](const EntryName& name) {
      return cluster_->run_task(client_->get_client().locate_file(name)).value().home;
    });
    return homes;
  }

  ClusterStatus get_status() { return cluster_->run_task(cluster_->get_admin().get_status()).value(); }

  std::optional<SimulatedCluster> cluster_;
  SimulatedClient* client_ = nullptr;
  std::vector<EntryName> names_;
};

TEST_F(ShardsPerServerTest, GrowthByAThirdMovesAQuarterAndAWideDirectoryHasOneHolderPerServer) {
  create_cluster(9, 4);
  const std::vector<ShardId> old_homes = list_homes();
  EXPECT_EQ(std::set(old_homes.begin(), old_homes.end()).size(), 36);
  ASSERT_OK(cluster_->run_task(cluster_->add_servers(3)));
  const std::vector<ShardId> homes = list_homes();
  int moved_count = 0;
  std::vector<uint64_t> file_counts(12);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    ++file_counts[homes[index] / 4];
    if (homes[index] == old_homes[index]) continue;
    ++moved_count;
    EXPECT_GE(homes[index], 36);
  }
  EXPECT_NEAR(moved_count, 100, 35);  // Four standard deviations.
  EXPECT_EQ(cluster_->run_task(client_->get_client().get_layout(kRootId)).value().grants.size(), 12);
  for (const ServerSummary& server : get_status().servers) EXPECT_EQ(server.file_count, file_counts[server.id]);
}

TEST_F(ShardsPerServerTest, EachShardOfALostServerGetsAnotherLeaderAndDrains) {
  create_cluster(12, 8);
  cluster_->destroy_server(5);
  cluster_->get_simulator().run_for(3s);
  const ClusterSnapshot snapshot = cluster_->run_task(cluster_->get_admin().collect_snapshot()).value();
  std::set<uint32_t> leaders;
  for (int shard = 40; shard < 48; ++shard) {
    const LeaderView leader = find_leader(snapshot.map->shards(shard), index_statuses(snapshot));
    ASSERT_NE(leader.server, nullptr);
    leaders.insert(leader.server->server_id());
  }
  EXPECT_EQ(leaders.size(), 8);
  cluster_->get_simulator().run_for(15s);
  for (const ShardId home : list_homes()) EXPECT_NE(home / 8, 5);
  const ClusterMapHandle map = cluster_->fetch_map().value();
  for (const proto::ShardRecord* group : list_groups(*map)) {
    EXPECT_THAT(list_hosts(*group), testing::AllOf(testing::SizeIs(5), testing::Not(testing::Contains(5))));
  }
}

TEST_F(ShardsPerServerTest, ShardOfALostServerDrainsOnlyAfterItsRebuild) {
  create_cluster(6, 2);
  const ExpectedEvents events({"move.postponed_for_rebuild"});
  const auto list_blobs = [&](size_t server_index, ShardId shard) {
    return cluster_->get_server(server_index).get_drive().list_paths(get_replica_directory(shard) + "/blobs/");
  };
  cluster_->get_simulator().run_for(1s);
  const std::array lost_blobs{list_blobs(5, ShardId{10}), list_blobs(5, ShardId{11})};
  ASSERT_THAT(lost_blobs, testing::Each(testing::Not(testing::IsEmpty())));
  cluster_->destroy_server(5);
  for (size_t index = 0; index < 5; ++index) cluster_->get_server(index).get_drive().get_options().job_latency = 100ms;
  std::set<ShardId> draining_shards;
  cluster_->set_step_hook([&](ProtocolStep step) {
    if (step.name == "move.selected" && step.shard / 2 == 5 && draining_shards.insert(step.shard).second) {
      Server& leader = *cluster_->get_server(step.server_index).find_server();
      const proto::ReplicaStatus status = leader.find_replica_host()->get_status(step.shard).value();
      EXPECT_THAT(status.voters(), testing::UnorderedElementsAre(0, 1, 2, 3, 4));
      const proto::ShardRecord& record = leader.get_maps().get_map()->shards(step.shard);
      EXPECT_THAT(record.members(), testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(5))));
      for (const uint32_t holder : record.members())
        EXPECT_THAT(list_blobs(holder, step.shard), testing::IsSupersetOf(lost_blobs.at(step.shard % 2))) << holder;
    }
    return sleep_for(cluster_->get_simulator(), 0s);
  });
  EXPECT_TRUE(cluster_->get_simulator().run_until([&] { return draining_shards.size() == 2; }, 2min));
  cluster_->set_step_hook({});
}

TEST_F(ShardsPerServerTest, FurtherShardsTakeFilesOnlyFromTheirOwnServer) {
  create_cluster(4, 2);
  const std::vector<ShardId> old_homes = list_homes();
  const auto directory = cluster_->execute(*client_, history::make_create_directory({kRootId, "load"}));
  BackgroundLoad load(*cluster_, history::get_file_id(directory.value()), 2);
  load.populate_tree(*client_, 60);
  load.start_client();
  proto::ChangeClusterRequest request;
  request.set_shards_per_server(4);
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(request)));
  const std::vector<ShardId> homes = list_homes();
  ASSERT_OK(load.stop());
  EXPECT_EQ(std::set(homes.begin(), homes.end()).size(), 16);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    EXPECT_THAT(homes[index].value, testing::AnyOf(old_homes[index], old_homes[index] + 8));
  }
}

}  // namespace
}  // namespace hlfs
