// The check of the servers' limits of open files before an operator's change.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace hlfs
