// The map is one log entry, whatever the number of layout changes.
#include <gmock/gmock.h>

#include "replication/leadership.h"
#include "support/assertions.h"
#include "unit/cluster/map_model.h"

namespace hlfs {
namespace {

constexpr int kServerCount = 120;

Status change_weight(MapModel& model, int change_index) {
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(change_index * 7 % kServerCount);
  request.mutable_server_change()->set_weight(MapModel::kWeight * (2 + change_index * 5 % 11));
  return model.apply(request);
}

TEST(MapSizeTest, TablesOfFinishedRebalancesAreDropped) {
  MapModel model(kServerCount, 3);
  for (int index = 0; index < 300; ++index) {
    ASSERT_OK(change_weight(model, index));
    if (index % 10 == 0) model.advance(model.make_statuses());
    ASSERT_LT(model.map.ByteSizeLong(), kMaximumCommandBytes / 4) << "index=" << index;
  }
  EXPECT_EQ(model.map.tables().rbegin()->epoch(), 301);
}

TEST(MapSizeTest, ContinuousChangesKeepOnlyTheTablesThatDirectoriesUse) {
  MapModel model(kServerCount, 3);
  for (int index = 0; index < 300; ++index) {
    ASSERT_OK(change_weight(model, index));
    std::vector<proto::ServerStatus> statuses = model.make_statuses();
    const int oldest_epoch = std::max(model.map.tables_size() - 5, 1);
    for (proto::ServerStatus& status : statuses) {
      for (proto::ShardReport& report : *status.mutable_reports()) {
        report.set_has_layout_work(true);
        report.set_oldest_used_epoch(report.shard() == 9 ? oldest_epoch : model.map.tables_size());
      }
    }
    // The shard with the oldest directory does not always report.
    if (index % 2 == 0) statuses[model.map.shards(9).members(0)].clear_reports();
    model.advance(statuses);
    for (int epoch = oldest_epoch; epoch <= model.map.tables_size(); ++epoch) {
      ASSERT_EQ(model.map.tables(epoch - 1).epoch(), epoch) << "index=" << index;
    }
  }
}

TEST(MapSizeTest, UnfinishedRebalancesRefuseChangesAndPostponeTables) {
  MapModel model(kServerCount, 3);
  Status status;
  for (int index = 0; status && index < 400; ++index) status = change_weight(model, index);
  EXPECT_ERROR(status, ErrorCode::kBusy);
  for (int index = 0; index < 201; ++index) {
    model.map.mutable_servers(index / 2 % 100)->set_is_failed(index % 2 == 0);
    update_layout_table(model.map);
    ASSERT_LT(model.map.ByteSizeLong(), kMaximumCommandBytes) << "index=" << index;
  }
  model.downtimes[0] = 1h;
  ASSERT_NE(model.map.shards(0).table_weight(), 0);
  ASSERT_OK(model.apply({}));
  model.advance_until_settled();
  EXPECT_EQ(model.map.shards(0).table_weight(), 0);
  EXPECT_OK(change_weight(model, 2));
}

}  // namespace
}  // namespace hlfs
