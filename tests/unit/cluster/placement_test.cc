#include "cluster/placement.h"

#include <gmock/gmock.h>

#include <random>

#include "support/assertions.h"
#include "unit/cluster/map_model.h"

namespace hlfs {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

TEST(PlacementTest, EveryServerLeadsItsShardAndHoldsThreeReplicas) {
  for (const size_t server_count : {3, 4, 5, 9, 120, 1000}) {
    const MapModel model(server_count);
    EXPECT_THAT(model.count_replicas(), Each(3)) << server_count;
    for (const proto::ShardRecord& shard : model.map.shards()) EXPECT_EQ(shard.members(0), shard.id());
  }
}

TEST(PlacementTest, BatchReplicatesWithinItselfAndMovesNoReplica) {
  for (const auto& [old_count, added_count, domain_count] :
       {std::tuple(9, 3, 1), {12, 4, 1}, {120, 40, 10}, {6, 6, 3}}) {
    MapModel model(old_count, domain_count);
    ASSERT_OK(model.add_servers(added_count));
    for (const proto::ShardRecord* group : list_groups(model.map)) EXPECT_FALSE(group->is_moving());
    for (int id = old_count; id < old_count + added_count; ++id) {
      EXPECT_THAT(model.map.shards(id).members(), Each(Ge(old_count)));
    }
    model.advance_until_settled();
    EXPECT_EQ(model.map.tables_size(), 2);
    EXPECT_THAT(model.count_replicas(), Each(3));
  }
}

TEST(PlacementTest, GrowthByOneServerStaysEvenAndMovesFewReplicas) {
  MapModel model(1);
  for (int count = 2; count <= 40; ++count) {
    ASSERT_OK(model.add_servers(1));
    EXPECT_LE(std::ranges::count_if(model.map.shards(), &proto::ShardRecord::is_moving), 2);
    model.advance_until_settled();
    EXPECT_THAT(model.count_replicas(), Each(std::min(count, 3)));
    EXPECT_EQ(model.map.map_group().members_size(), std::min(count, 3));
  }
}

TEST(PlacementTest, GrowthByOneServerKeepsDomainsApart) {
  MapModel model(3, 5);
  for (int count = 4; count <= 40; ++count) {
    ASSERT_OK(model.add_servers(1));
    model.advance_until_settled();
    for (const proto::ShardRecord* group : list_groups(model.map)) EXPECT_EQ(model.count_domains(*group), 3);
    EXPECT_THAT(model.count_replicas(), Each(AllOf(Ge(2), Le(4)))) << count;
  }
}

TEST(PlacementTest, ReplicatedDataFollowsWeights) {
  MapModel model(12);
  ASSERT_OK(model.add_servers(6, 3 * MapModel::kWeight));
  model.advance_until_settled();
  std::vector<double> utilizations(model.map.servers_size());
  for (const proto::ShardRecord& shard : model.map.shards()) {
    for (const uint32_t id : shard.members()) {
      utilizations[id] +=
          static_cast<double>(shard.table_weight()) / static_cast<double>(model.map.servers(id).weight());
    }
  }
  EXPECT_THAT(utilizations, Each(testing::DoubleNear(3, 0.5)));
}

TEST(PlacementTest, RandomHistoriesEndInAStablePlacementOnUsableServers) {
  for (unsigned seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    MapModel model(6, 3 + seed % 4);
    for (int step = 0; step < 12; ++step) {
      if (random() % 3 == 0) {
        std::ignore = model.remove_server(random() % model.map.servers_size());
      } else {
        ASSERT_OK(model.add_servers(1 + random() % 4, 50 + random() % 200));
      }
      if (random() % 2 == 0) model.advance_until_settled();
    }
    model.advance_until_settled();
    std::set<std::string> domains;
    for (const proto::ServerRecord& server : model.map.servers()) {
      ASSERT_TRUE(is_usable(server) || is_removed(server));
      if (is_usable(server)) domains.insert(server.failure_domain());
    }
    for (const proto::ShardRecord* group : list_groups(model.map)) {
      EXPECT_EQ(std::set(group->members().begin(), group->members().end()).size(), 3);
      EXPECT_EQ(model.count_domains(*group), std::min<size_t>(domains.size(), 3));
      for (const uint32_t member : group->members()) EXPECT_TRUE(is_usable(model.map.servers(member)));
    }
    proto::ClusterMap replanned = model.map;
    place_replicas(replanned);
    EXPECT_TRUE(replanned.SerializeAsString() == model.map.SerializeAsString()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hlfs
