// The check of the servers' limits of open files before an operator's change.
#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "unit/cluster/map_model.h"

namespace hlfs {
namespace {

// Without a status of server 0, the planner postpones the replicas that it will get.
TEST(DescriptorLimitTest, RemovalCountsReplicasThatWaitForSpace) {
  for (const uint64_t limit : {320, 1024}) {
    MapModel model(6, 3, 4);
    for (proto::ServerRecord& server : *model.map.mutable_servers()) server.set_descriptor_limit(limit);
    proto::ChangeClusterRequest request;
    request.add_removed_servers(3);
    EXPECT_EQ(has_error(apply_change(model.map, request, StatusIndex(6)), ErrorCode::kInvalidArgument), limit == 320);
  }
}

// Without its leader's report, a shard counts as large as the used space of a disk, so server 0 has space for only two.
// The planner then accepts two replicas in one domain, or keeps the present members, until later statuses arrive.
TEST(DescriptorLimitTest, ChangeCountsMovesThatWaitForReports) {
  std::array<proto::ChangeClusterRequest, 3> requests;
  requests[0].add_removed_servers(3);
  requests[1].mutable_server_change()->set_failure_domain("rack1");
  requests[2].mutable_server_change()->set_weight(1);
  for (proto::ChangeClusterRequest& request : requests) {
    if (request.has_server_change()) request.mutable_server_change()->set_server_id(3);
    for (const uint64_t limit : {320, 1024}) {
      MapModel model(6, 3, 4);
      std::vector<proto::ServerStatus> statuses = model.make_statuses();
      for (proto::ServerStatus& status : statuses) {
        status.clear_reports();
        status.set_available_bytes(status.capacity_bytes() / 4 * 3);
        status.set_descriptor_limit(limit);
      }
      const Status result = apply_change(model.map, request, model.make_observations(statuses).statuses);
      EXPECT_EQ(has_error(result, ErrorCode::kInvalidArgument), limit == 320) << request.ShortDebugString();
    }
  }
}

Status set_weight(MapModel& model, uint32_t server_id, uint64_t weight, uint64_t descriptor_limit) {
  for (proto::ServerRecord& server : *model.map.mutable_servers()) server.set_descriptor_limit(descriptor_limit);
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(server_id);
  request.mutable_server_change()->set_weight(weight);
  return model.apply(request);
}

// Server 3 shares its domain only with server 0.
TEST(DescriptorLimitTest, ChangeCountsMovesThatWaitForAMaintenance) {
  for (const uint64_t limit : {320, 1024}) {
    MapModel model(6, 3, 4);
    model.map.mutable_servers(0)->set_is_in_maintenance(true);
    EXPECT_EQ(has_error(set_weight(model, 3, 1, limit), ErrorCode::kInvalidArgument), limit == 320);
    EXPECT_TRUE(model.map.servers(0).is_in_maintenance());
  }
}

// Together, servers 0 and 3 would take 4 replicas each from server 6. The first one to end its maintenance takes all 8.
TEST(DescriptorLimitTest, ChangeCountsMovesToTheFirstServerThatEndsItsMaintenance) {
  for (const bool is_in_maintenance : {false, true}) {
    MapModel model(9, 3, 4, /*voter_count=*/3);
    for (const int id : {0, 3}) model.map.mutable_servers(id)->set_is_in_maintenance(is_in_maintenance);
    EXPECT_EQ(has_error(set_weight(model, 6, 1, 320), ErrorCode::kInvalidArgument), is_in_maintenance);
  }
}

// No replica moves for balance until those of server 1 are rebuilt. Server 5 then gets those of server 2.
TEST(DescriptorLimitTest, ChangeCountsMovesThatWaitForARebuild) {
  for (const uint64_t limit : {320, 1024}) {
    MapModel model(8, 3, 4);
    model.map.mutable_servers(1)->set_is_failed(true);
    plan_layout_and_replicas(model.map, {});
    EXPECT_EQ(has_error(set_weight(model, 2, 1, limit), ErrorCode::kInvalidArgument), limit == 320);
  }
}

}  // namespace
}  // namespace hlfs
