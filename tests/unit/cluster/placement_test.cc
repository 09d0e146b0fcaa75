#include "cluster_map/placement.h"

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
  MapModel model(1, 1, 1, /*voter_count=*/3);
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

TEST(PlacementTest, StoredDomainsThatDifferInCaseBecomeOne) {
  MapModel model(6, 6);
  for (proto::ServerRecord& server : *model.map.mutable_servers()) {
    server.set_failure_domain(fmt::format("{}{}", server.id() % 2 == 0 ? "Rack" : "rack", server.id() / 2));
  }
  model.advance_until_settled();
  EXPECT_EQ(model.map.servers(1).failure_domain(), "Rack0");
  for (const proto::ShardRecord* group : list_groups(model.map)) EXPECT_EQ(model.count_domains(*group), 3);
}

// Each shard occupies `shard_percent` of a disk's bytes, or of its inodes. Moves and drains do not finish.
std::vector<proto::ServerStatus> make_filled_statuses(const MapModel& model, int shard_percent, bool fills_inodes) {
  constexpr int64_t kInodeCount = 100'000;
  const int64_t file_count = kInodeCount * shard_percent / 100;
  const int64_t data_bytes = fills_inodes ? file_count * 20'000 : model.capacity_bytes * shard_percent / 100;
  std::vector<proto::ServerStatus> statuses = model.make_statuses();
  for (proto::ServerStatus& status : statuses) {
    status.clear_replicas();
    status.clear_reports();
    status.set_inode_count(fills_inodes ? kInodeCount : 0);
    status.set_available_inode_count(kInodeCount);
  }
  for (const proto::ShardRecord& shard : model.map.shards()) {
    if (shard.is_drained()) continue;
    // The planner appends a new member.
    std::vector<uint32_t> voters(shard.members().begin(), shard.members().end() - shard.leaving_members_size());
    std::erase_if(voters, [&](uint32_t id) { return model.downtimes.contains(id); });
    for (const uint32_t id : voters) {
      statuses[id].set_available_bytes(statuses[id].available_bytes() - data_bytes);
      statuses[id].set_available_inode_count(statuses[id].available_inode_count() - file_count);
    }
    proto::ReplicaStatus& replica = *statuses[voters[0]].add_replicas();
    replica.set_shard(shard.id());
    replica.set_is_serving(true);
    replica.mutable_voters()->Assign(voters.begin(), voters.end());
    proto::ShardReport& report = *statuses[voters[0]].add_reports();
    report.set_shard(shard.id());
    report.mutable_state()->set_file_count(file_count);
    report.mutable_state()->set_data_bytes(data_bytes);
  }
  return statuses;
}

int64_t count_blocked_shards(const MapModel& model) {
  return std::ranges::count_if(model.map.shards(), &proto::ShardRecord::lacks_space);
}

TEST(PlacementTest, RebuildWaitsForSpaceAndKeepsTheFailedMember) {
  for (const bool fills_inodes : {false, true}) {
    MapModel model(24, 1, 1, /*voter_count=*/3);
    model.downtimes[10] = 1h;
    for (int round = 0; round < 3; ++round) model.advance(make_filled_statuses(model, 27, fills_inodes));
    ASSERT_TRUE(model.map.servers(10).is_failed());
    EXPECT_EQ(count_blocked_shards(model), 3);
    EXPECT_EQ(model.count_replicas()[10], 2);
    EXPECT_TRUE(std::ranges::none_of(model.map.shards(), &proto::ShardRecord::is_moving));
    model.advance(make_filled_statuses(model, 20, fills_inodes));
    EXPECT_EQ(count_blocked_shards(model), 0);
    EXPECT_EQ(model.count_replicas()[10], 0);
  }
}

TEST(PlacementTest, OtherReplicasMoveIfOnlyMembersOfTheBlockedShardsHaveSpace) {
  MapModel model(9);
  ASSERT_OK(model.add_servers(3));
  model.advance_until_settled();
  model.downtimes[9] = 1h;
  model.advance(make_filled_statuses(model, 27, false));
  model.map.mutable_shards(9)->set_is_drained(true);
  model.advance(make_filled_statuses(model, 27, false));
  EXPECT_EQ(count_blocked_shards(model), 2);
  for (proto::ShardRecord& shard : *model.map.mutable_shards()) {
    shard.set_is_moving(false);
    shard.clear_leaving_members();
  }
  model.advance(make_filled_statuses(model, 27, false));
  EXPECT_EQ(count_blocked_shards(model), 0);
  EXPECT_EQ(std::ranges::count(model.count_replicas(), 3), 11);
}

TEST(PlacementTest, CopiesInProgressCountAgainstTheFreeSpace) {
  MapModel model(24);
  model.downtimes[10] = 1h;
  for (int round = 0; round < 3; ++round) {
    std::vector<proto::ServerStatus> statuses = make_filled_statuses(model, 27, false);
    statuses[20].set_available_bytes(model.capacity_bytes * 40 / 100);
    model.advance(statuses);
    EXPECT_EQ(count_blocked_shards(model), 2);
  }
}

// Returns the servers that `next` adds to the shards of `previous`, and the other members of these shards.
std::pair<std::vector<uint32_t>, std::vector<uint32_t>> list_copies(const MapModel& previous, const MapModel& next) {
  std::vector<uint32_t> destinations;
  std::vector<uint32_t> sources;
  for (const proto::ShardRecord& shard : previous.map.shards()) {
    for (const uint32_t member : next.map.shards(shard.id()).members()) {
      if (contains_id(shard.members(), member)) continue;
      destinations.push_back(member);
      for (const int index : {0, 1}) sources.push_back(next.map.shards(shard.id()).members(index));
    }
  }
  return {destinations, sources};
}

TEST(PlacementTest, SeveralShardsPerServerAreEvenInEachOrdinalAndGrowthMovesNone) {
  for (const auto& [old_count, added_count, domain_count] :
       {std::tuple(4, 3, 1), {12, 4, 4}, {48, 15, 3}, {48, 16, 4}, {120, 40, 10}, {750, 250, 25}}) {
    // A growth to five servers would add two voters to each group.
    MapModel model(old_count, domain_count, 8, /*voter_count=*/old_count < 5 ? 3 : 5);
    ASSERT_OK(model.add_servers(added_count));
    std::vector<int> replica_counts(model.map.shards_size());
    for (const proto::ShardRecord& shard : model.map.shards()) {
      EXPECT_FALSE(shard.is_moving());
      EXPECT_EQ(shard.members(0), shard.id() / 8);
      EXPECT_EQ(model.count_domains(shard), std::min(domain_count, 3));
      if (shard.needs_bootstrap()) EXPECT_THAT(shard.members(), Each(Ge(old_count)));
      for (const uint32_t member : shard.members()) ++replica_counts[member * 8 + shard.id() % 8];
    }
    EXPECT_THAT(replica_counts, Each(3)) << old_count;
  }
}

TEST(PlacementTest, ShardsOfAServerHaveDifferentFirstFollowers) {
  for (const size_t server_count : {12, 48, 120}) {
    const MapModel model(server_count, server_count, 8);
    std::vector<std::set<uint32_t>> successors(server_count);
    for (const proto::ShardRecord& shard : model.map.shards()) successors[shard.server()].insert(shard.members(1));
    EXPECT_THAT(successors, Each(testing::SizeIs(Ge(server_count == 12 ? 7 : 8))));
  }
}

TEST(PlacementTest, RebuildHasManyDestinationsAndBalancesAfterwards) {
  for (const size_t domain_count : {1, 8, 48}) {
    const MapModel healthy(48, domain_count, 8);
    for (uint32_t lost_id = 0; lost_id < 48; ++lost_id) {
      MapModel model = healthy;
      model.downtimes[lost_id] = 1h;
      model.advance(model.make_statuses());
      const auto [destinations, sources] = list_copies(healthy, model);
      EXPECT_EQ(destinations.size(), 24);
      EXPECT_EQ(std::set(destinations.begin(), destinations.end()).size(), 24);
      EXPECT_GE(std::set(sources.begin(), sources.end()).size(), 36);
      model.advance_until_settled();
      EXPECT_THAT(model.count_replicas(), Each(testing::AnyOf(0, AllOf(Ge(23), Le(25)))));
    }
  }
}

TEST(PlacementTest, RebuildUsesAServerInMaintenanceOnlyForItsFailureDomain) {
  // With 3 domains, server 1 is the only other one in the domain of server 4.
  for (const auto& [server_count, domain_count] : {std::pair(12, 12), std::pair(6, 3)}) {
    MapModel healthy(server_count, domain_count, 4);
    proto::ChangeClusterRequest request;
    request.mutable_maintenance_change()->add_servers(1);
    request.mutable_maintenance_change()->set_is_in_maintenance(true);
    ASSERT_OK(healthy.apply(request));
    MapModel model = healthy;
    model.map.mutable_servers(4)->set_is_failed(true);
    plan_layout_and_replicas(model.map, {});
    const auto [destinations, sources] = list_copies(healthy, model);
    EXPECT_EQ(destinations.size(), 12);
    EXPECT_EQ(std::ranges::count(destinations, 1), domain_count == 3 ? 12 : 0);
  }
}

TEST(PlacementTest, RandomHistoriesEndInAStablePlacementOnUsableServers) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    MapModel model(6, 3 + seed % 4, seed < 30 ? 1 : 4);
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
    place_replicas(replanned, {});
    EXPECT_TRUE(replanned.SerializeAsString() == model.map.SerializeAsString()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hlfs
