// No placement lists a server twice, or a failure domain for longer than necessary.
#include <gmock/gmock.h>

#include <random>

#include "support/assertions.h"
#include "unit/cluster/map_model.h"

namespace hlfs {
namespace {

void expect_distinct_members(const proto::ClusterMap& map) {
  for (const proto::ShardRecord& shard : map.shards()) {
    EXPECT_EQ(std::set(shard.members().begin(), shard.members().end()).size(), kReplicaCount) << "shard " << shard.id();
  }
}

TEST(DistinctMembersTest, OnlyDestinationHasSpaceForSomeReplicas) {
  MapModel model(4, 1, 8);
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(2);
  request.mutable_server_change()->set_weight(MapModel::kWeight / 3);
  ASSERT_OK(model.apply(request));
  model.advance_until_settled();
  request.Clear();
  request.add_removed_servers(3);
  std::minstd_rand generator(1);
  for (uint64_t available_gib = 5; available_gib < 50 && !HasFailure(); ++available_gib) {
    std::vector<proto::ServerStatus> statuses = model.make_statuses();
    for (proto::ServerStatus& status : statuses) {
      status.set_available_bytes(available_gib << 30);
      for (proto::ShardReport& report : *status.mutable_reports()) {
        report.mutable_state()->set_data_bytes(int64_t{generator() % 3 == 0 ? 4000 : 200} << 20);
      }
    }
    proto::ClusterMap map = model.map;
    ASSERT_OK(apply_change(map, request, model.make_observations(statuses).statuses));
    expect_distinct_members(map);
  }
}

TEST(DistinctMembersTest, ThirdDomainIsUsedOnceItHasSpace) {
  MapModel model(6, 3);
  const auto make_statuses = [&model](bool is_full) {
    std::vector<proto::ServerStatus> statuses = model.make_statuses();
    for (proto::ServerStatus& status : statuses) {
      status.set_available_bytes(model.capacity_bytes / 2);
      for (proto::ShardReport& report : *status.mutable_reports()) report.mutable_state()->set_data_bytes(1 << 30);
    }
    if (is_full) statuses[2].set_available_bytes(0);
    return statuses;
  };
  const auto has_conflict = [&model](const proto::ShardRecord& shard) { return model.count_domains(shard) < 3; };
  proto::ChangeClusterRequest request;
  request.add_removed_servers(5);
  ASSERT_OK(apply_change(model.map, request, model.make_observations(make_statuses(true)).statuses));
  for (const bool is_full : {true, false}) {
    for (int round = 0; round < 10; ++round) model.advance(make_statuses(is_full));
    EXPECT_EQ(std::ranges::any_of(model.map.shards(), has_conflict), is_full);
  }
}

TEST(DistinctMembersTest, StoredDuplicateIsReplaced) {
  MapModel model(4);
  proto::ShardRecord& shard = *model.map.mutable_shards(1);
  shard.set_members(2, shard.members(0));
  model.advance_until_settled();
  expect_distinct_members(model.map);
}

}  // namespace
}  // namespace hlfs
