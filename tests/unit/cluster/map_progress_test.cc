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

// Returns the statuses without the leader of `shard`.
std::vector<proto::ServerStatus> make_statuses_without(const MapModel& model, uint32_t shard) {
  std::vector<proto::ServerStatus> statuses = model.make_statuses();
  for (proto::ServerStatus& status : statuses) {
    for (proto::ReplicaStatus& replica : *status.mutable_replicas()) replica.set_is_serving(replica.shard() != shard);
  }
  return statuses;
}

TEST(MapProgressTest, ServerJoinsOnlyWithAllItsShards) {
  MapModel model(12, 1, 4);
  ASSERT_OK(model.add_servers(1));
  model.downtimes[model.map.shards(51).members(1)] = 10s;
  model.advance_until_settled();
  EXPECT_FALSE(model.map.shards(48).needs_bootstrap());
  EXPECT_EQ(model.map.servers(12).membership(), proto::MEMBERSHIP_JOINING);
  EXPECT_EQ(model.map.tables_size(), 1);
  model.downtimes.clear();
  model.advance_until_settled();
  EXPECT_THAT(model.count_replicas(), Each(12));
}

TEST(MapProgressTest, ServerIsRemovedOnlyOnceAllItsShardsAreDrained) {
  MapModel model(12, 1, 4);
  model.downtimes[5] = 1h;
  ASSERT_OK(model.remove_server(5));
  for (int round = 0; round < 6; ++round) {
    std::vector<proto::ServerStatus> statuses = model.make_statuses();
    for (proto::ShardReport& report : *statuses[model.map.shards(23).members(0)].mutable_reports()) {
      report.mutable_state()->set_file_count(report.shard() == 23 ? 1 : 0);
    }
    model.advance(statuses);
  }
  EXPECT_EQ(model.map.servers(5).membership(), proto::MEMBERSHIP_REMOVING);
  model.advance_until_settled();
  EXPECT_EQ(model.map.servers(5).membership(), proto::MEMBERSHIP_REMOVED);
}

TEST(MapProgressTest, FurtherShardsEnterOneTableOnceEvenAFailedServerHasThem) {
  MapModel model(12, 1, 2);
  model.downtimes[0] = 1h;
  model.advance_until_settled();
  proto::ChangeClusterRequest request;
  for (const uint32_t invalid_count : {0, 1, 3, 34}) {
    request.set_shards_per_server(invalid_count);
    EXPECT_ERROR(model.apply(request), ErrorCode::kInvalidArgument);
  }
  request.set_shards_per_server(4);
  ASSERT_OK(model.apply(request));
  ASSERT_EQ(get_shard_server(model.map.shards(24)), 0);
  for (int shard = 25; shard < 48; ++shard) model.map.mutable_shards(shard)->set_needs_bootstrap(false);
  ASSERT_OK(model.apply(request));
  model.downtimes.clear();
  model.advance(make_statuses_without(model, 24));
  EXPECT_FALSE(model.map.servers(0).is_failed());
  EXPECT_THAT(model.map.tables(), Each(testing::Property(&proto::LayoutTable::shards_per_server, 2)));
  model.advance_until_settled();
  EXPECT_EQ(model.map.tables_size(), 4);
  EXPECT_THAT(model.count_replicas(), Each(12));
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

TEST(MapProgressTest, ServerIsReplacedOnlyAfterItsMaintenanceOrByItsRemoval) {
  for (const bool removes_server : {false, true}) {
    MapModel model(6);
    proto::ChangeClusterRequest request;
    request.mutable_maintenance_change()->add_servers(0);
    request.mutable_maintenance_change()->set_is_in_maintenance(true);
    ASSERT_OK(model.apply(request));
    model.downtimes[0] = 24h;
    model.advance_until_settled();
    EXPECT_FALSE(model.map.servers(0).is_failed());

    proto::ChangeClusterRequest end_request;
    if (removes_server) end_request.add_removed_servers(0);
    if (!removes_server) end_request.mutable_maintenance_change()->add_servers(0);
    ASSERT_OK(model.apply(end_request));
    model.advance_until_settled();
    EXPECT_TRUE(model.map.servers(0).is_failed());
    EXPECT_ERROR(model.apply(request), ErrorCode::kInvalidArgument);
  }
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
  MapModel model(6, 1, 1, /*voter_count=*/3);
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

TEST(MapProgressTest, RebuildNeedsSpaceForThePrecopiedBlobs) {
  MapModel model(12);
  std::vector<proto::ServerStatus> statuses = model.make_statuses();
  for (proto::ServerStatus& status : statuses) {
    status.set_available_bytes(model.capacity_bytes / 10);
    for (proto::ShardReport& report : *status.mutable_reports())
      report.mutable_state()->set_precopied_bytes(model.capacity_bytes / 4);
  }
  model.downtimes[10] = 1h;
  model.advance(statuses);
  EXPECT_EQ(std::ranges::count_if(model.map.shards(), &proto::ShardRecord::lacks_space), 3);
}

TEST(MapProgressTest, DestinationThatFillsUpIsReplacedOnceAnotherOneHasSpace) {
  MapModel model(6);
  const proto::ShardRecord initial_shard = model.map.shards(0);
  ASSERT_OK(model.remove_server(initial_shard.members(2)));
  const uint32_t destination = model.map.shards(0).members(2);
  ASSERT_FALSE(contains_id(initial_shard.members(), destination));
  std::vector<proto::ServerStatus> statuses = model.make_statuses();
  statuses[destination].set_is_full(true);
  for (proto::ReplicaStatus& replica : *statuses[0].mutable_replicas()) {
    if (replica.shard() != 0) continue;
    *replica.mutable_voters() = initial_shard.members();
    replica.add_learners(destination);
  }
  for (proto::ShardReport& report : *statuses[0].mutable_reports()) report.mutable_state()->set_data_bytes(1 << 30);
  for (const bool have_others_space : {false, true}) {
    for (proto::ServerStatus& status : statuses) {
      status.set_available_bytes(have_others_space && !status.is_full() ? model.capacity_bytes / 2 : 0);
    }
    model.advance(statuses);
    EXPECT_EQ(model.map.shards(0).members_size(), 3);
    EXPECT_NE(contains_id(model.map.shards(0).members(), destination), have_others_space);
  }
}

}  // namespace
}  // namespace hlfs
