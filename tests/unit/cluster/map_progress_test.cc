#include <gmock/gmock.h>

#include "support/assertions.h"
#include "support/expected_events.h"
#include "unit/cluster/map_model.h"

namespace hlfs {
namespace {

using testing::Contains;
using testing::Each;
using testing::Not;

TEST(MapProgressTest, BatchEntersOneTableOnlyOnceAllItsShardsServe) {
  MapModel model(6);
  ASSERT_OK(model.add_servers(6));
  std::vector<proto::ServerStatus> statuses = model.make_statuses();
  statuses[11].clear_replicas();
  model.advance(statuses);
  statuses = model.make_statuses();
  statuses[11].mutable_replicas(0)->add_followers()->set_is_caught_up(false);
  model.advance(statuses);
  EXPECT_EQ(model.map.tables_size(), 1);
  model.advance_until_settled();
  EXPECT_EQ(model.map.tables_size(), 2);
  for (const proto::ShardRecord& shard : model.map.shards()) EXPECT_EQ(shard.table_weight(), MapModel::kWeight);
}

TEST(MapProgressTest, ShardKeepsItsMembersUntilItIsCreated) {
  MapModel model(9);
  ASSERT_OK(model.add_servers(3));
  const proto::ShardRecord shard = model.map.shards(9);
  model.downtimes[10] = 1h;
  model.advance_until_settled();
  EXPECT_TRUE(model.map.servers(10).is_failed());
  EXPECT_EQ(model.map.shards(9).SerializeAsString(), shard.SerializeAsString());
}

TEST(MapProgressTest, ServerIsReplacedAfterTheTimeoutAndUsedAgainWhenItReturns) {
  MapModel model(6);
  model.downtimes[0] = ClusterOptions().replacement_timeout - 1s;
  model.advance_until_settled();
  EXPECT_FALSE(model.map.servers(0).is_failed());

  model.downtimes[0] += 1s;
  model.advance_until_settled();
  EXPECT_EQ(model.map.shards(0).table_weight(), 0);
  for (const proto::ShardRecord* group : list_groups(model.map)) EXPECT_THAT(list_hosts(*group), Not(Contains(0)));

  model.downtimes.clear();
  model.advance_until_settled();
  EXPECT_EQ(model.map.shards(0).members(0), 0);
  EXPECT_THAT(model.count_replicas(), Each(3));
}

TEST(MapProgressTest, NothingIsReplacedWhileAThirdOfTheServersIsDown) {
  for (const auto& [server_count, down_count] : {std::pair(3, 1), {9, 3}, {120, 40}}) {
    MapModel model(server_count);
    for (int id = 0; id < down_count; ++id) model.downtimes[id] = id == 0 ? Duration(1h) : 1s;
    model.advance_until_settled();
    EXPECT_EQ(count_usable_servers(model.map), server_count);
  }
}

TEST(MapProgressTest, RemovedServerKeepsItsShardUntilItIsDrained) {
  MapModel model(5);
  ASSERT_OK(model.remove_server(0));
  for (int round = 0; round < 3; ++round) {
    std::vector<proto::ServerStatus> statuses = model.make_statuses();
    for (proto::ShardReport& report : *statuses[0].mutable_reports()) report.set_has_layout_work(true);
    model.advance(statuses);
  }
  EXPECT_EQ(model.map.shards(0).members(0), 0);
  EXPECT_EQ(model.map.servers(0).membership(), proto::MEMBERSHIP_REMOVING);
  model.advance_until_settled();
  EXPECT_TRUE(is_removed(model.map.servers(0)));
  EXPECT_EQ(model.map.shards(0).members_size(), 3);
}

TEST(MapProgressTest, FormerMemberWithLaterEntriesReopensTheMove) {
  MapModel model(6);
  std::vector<proto::ServerStatus> statuses = model.make_statuses();
  const proto::ShardRecord& shard = model.map.shards(0);
  uint32_t former_member = 0;
  while (contains_id(shard.members(), former_member)) ++former_member;
  statuses[former_member].add_replicas()->set_commit_index(shard.settled_index() + 1);
  model.advance(statuses);
  EXPECT_TRUE(shard.is_moving());
  EXPECT_THAT(shard.leaving_members(), Contains(former_member));
}

TEST(MapProgressTest, WeightFollowsOnlyALargeChangeOfCapacity) {
  const ExpectedEvents events{"cluster.capacity_changed"};
  MapModel model(3);
  model.capacity_bytes = uint64_t{105} << 30;
  model.advance_until_settled();
  EXPECT_EQ(model.map.tables_size(), 1);
  model.capacity_bytes = uint64_t{200} << 30;
  model.advance_until_settled();
  EXPECT_EQ(model.map.shards(0).table_weight(), 200);
}

TEST(MapChangesTest, RefusesChangesThatEndangerDataOrNameNoServer) {
  MapModel model(4);
  EXPECT_ERROR(model.remove_server(4), ErrorCode::kNotFound);
  EXPECT_ERROR(model.add_servers(1, 0), ErrorCode::kInvalidArgument);
  EXPECT_OK(model.remove_server(3));
  EXPECT_OK(model.remove_server(3));
  EXPECT_ERROR(model.remove_server(2), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace hlfs
