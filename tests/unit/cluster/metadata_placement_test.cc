#include <gmock/gmock.h>

#include "cluster_map/placement.h"
#include "support/assertions.h"
#include "unit/cluster/map_model.h"

namespace hlfs {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

std::vector<int> count_metadata_replicas(const proto::ClusterMap& map) {
  std::vector<int> counts(map.servers_size());
  for (const proto::ShardRecord& shard : map.shards()) {
    for (const uint32_t id : shard.metadata_members()) ++counts[id];
  }
  return counts;
}

void expect_voters(const proto::ClusterMap& map, size_t voter_count, int maximum_per_domain) {
  for (const proto::ShardRecord* group : list_groups(map)) {
    const std::vector<ServerId> voters = list_voters(*group);
    ASSERT_EQ(std::set(voters.begin(), voters.end()).size(), voter_count) << group->ShortDebugString();
    ASSERT_EQ(group->members_size(), 3);
    std::map<std::string, int> counts;
    for (const ServerId id : voters) {
      ASSERT_TRUE(is_usable(map.servers(id)));
      ASSERT_LE(++counts[map.servers(id).failure_domain()], maximum_per_domain) << group->ShortDebugString();
    }
  }
  proto::ClusterMap replanned = map;
  place_replicas(replanned, {});
  EXPECT_TRUE(replanned.SerializeAsString() == map.SerializeAsString());
}

void set_failure_domain(MapModel& model, uint32_t id, const std::string& domain) {
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(id);
  request.mutable_server_change()->set_failure_domain(domain);
  ASSERT_OK(model.apply(request));
  model.advance_until_settled();
}

TEST(MetadataPlacementTest, VotersAreSpreadOverDomainsAndServersAcrossGrowth) {
  for (const auto& [server_count, added_count, domain_count] :
       {std::tuple(5, 5, 1), {6, 3, 3}, {16, 4, 4}, {20, 5, 5}, {120, 40, 10}}) {
    SCOPED_TRACE(server_count);
    const int maximum_per_domain = (4 + domain_count) / domain_count;
    MapModel model(server_count, domain_count, 8);
    expect_voters(model.map, 5, maximum_per_domain);
    EXPECT_THAT(count_metadata_replicas(model.map), Each(AllOf(Ge(13), Le(19))));
    ASSERT_OK(model.add_servers(added_count));
    for (const proto::ShardRecord* group : list_groups(model.map)) EXPECT_FALSE(group->is_moving());
    model.advance_until_settled();
    expect_voters(model.map, 5, maximum_per_domain);
    EXPECT_THAT(count_metadata_replicas(model.map), Each(Le(25)));
  }
}

TEST(MetadataPlacementTest, FifthServerAddsTwoVotersAndItsRemovalDropsThem) {
  MapModel model(4, 5, 8);
  expect_voters(model.map, 3, 1);
  ASSERT_OK(model.add_servers(1));
  model.advance_until_settled();
  expect_voters(model.map, 5, 1);
  ASSERT_OK(model.remove_server(2));
  model.advance_until_settled();
  expect_voters(model.map, 3, 1);
  EXPECT_TRUE(is_removed(model.map.servers(2)));
}

TEST(MetadataPlacementTest, GroupsKeepThreeVotersIfOneDomainWouldHaveThreeOfFive) {
  MapModel model(5, 3);
  set_failure_domain(model, 4, "rack0");
  expect_voters(model.map, 3, 1);
}

TEST(MetadataPlacementTest, OnlyServerOfFifthDomainIsNotOverloaded) {
  MapModel model(41, 4, 8);
  set_failure_domain(model, 40, "rack4");
  expect_voters(model.map, 5, 2);
  EXPECT_THAT(count_metadata_replicas(model.map), Each(Le(24)));
}

TEST(MetadataPlacementTest, UnequalDomainsEachGetOneVoter) {
  for (const int server_count : {6, 9, 13, 17}) {
    SCOPED_TRACE(server_count);
    expect_voters(MapModel(server_count, 5, 8).map, 5, 1);
  }
}

TEST(MetadataPlacementTest, FailedServersAreReplacedInBothRoles) {
  MapModel model(7, 7, 8);
  model.downtimes = {{1, 1h}, {4, 1h}};
  model.advance_until_settled();
  expect_voters(model.map, 5, 1);
}

TEST(MetadataPlacementTest, UpgradedMapKeepsThreeVotersUntilRequestAndThenMovesNoBlob) {
  MapModel model(12, 4, 8);
  ASSERT_OK(model.set_voter_count(3));
  model.map.clear_voter_count();
  ASSERT_OK(model.add_servers(4));
  model.advance_until_settled();
  expect_voters(model.map, 3, 1);
  for (const uint32_t voter_count : {0, 1, 4, 7})
    EXPECT_ERROR(model.set_voter_count(voter_count), ErrorCode::kInvalidArgument);
  const proto::ClusterMap previous_map = model.map;
  ASSERT_OK(model.set_voter_count(5));
  expect_voters(model.map, 5, 2);
  for (const proto::ShardRecord& shard : model.map.shards()) {
    EXPECT_TRUE(shard.is_moving());
    EXPECT_THAT(shard.members(), testing::ElementsAreArray(previous_map.shards(shard.id()).members()));
  }
}

}  // namespace
}  // namespace hlfs
