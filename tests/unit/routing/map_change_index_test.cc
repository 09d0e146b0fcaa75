#include "routing/map_change_index.h"

#include "support/assertions.h"

namespace hlfs {
namespace {

struct Process {
  Status install_update(const proto::MapUpdate& update) {
    HLFS_TRY_ASSIGN(map, index.apply_update(map, update));
    return {};
  }
  void install_map(const proto::ClusterMap& next) { ASSERT_OK(install_update(index.make_update(next, 0))); }
  proto::MapUpdate make_update(uint64_t base_version) const { return index.make_update(map, base_version); }

  proto::ClusterMap map;
  MapChangeIndex index;
};

class MapChangeIndexTest : public testing::Test {
 protected:
  MapChangeIndexTest() {
    for (uint32_t id = 0; id < 1000; ++id) {
      map_.add_servers()->set_address(std::to_string(id));
      map_.add_shards()->add_members(id);
    }
    map_.set_version(1);
    sender_.install_map(map_);
    receiver_.install_map(map_);
  }

  proto::ClusterMap map_;
  Process sender_;
  Process receiver_;
};

TEST_F(MapChangeIndexTest, UpdateHasOnlyTheChangesOfSeveralVersionsAndCanBeForwarded) {
  Process next_receiver = receiver_;
  map_.set_version(2);
  map_.mutable_shards(7)->set_is_moving(true);
  map_.add_tables()->set_epoch(1);
  sender_.install_map(map_);
  map_.set_version(3);
  map_.add_servers()->set_address("new");
  map_.mutable_rebalance()->set_is_paused(true);
  sender_.install_map(map_);

  EXPECT_EQ(sender_.make_update(2).record_indexes_size(), 1);
  ASSERT_OK(receiver_.install_update(sender_.make_update(1)));
  EXPECT_LT(receiver_.make_update(1).ByteSizeLong(), 64);
  ASSERT_OK(next_receiver.install_update(receiver_.make_update(1)));
  EXPECT_EQ(next_receiver.map.SerializeAsString(), map_.SerializeAsString());
}

TEST_F(MapChangeIndexTest, RefusesChangesOfASenderThatSkippedTheReceiversVersion) {
  map_.set_version(2);
  map_.mutable_servers(7)->set_is_failed(true);
  receiver_.install_map(map_);
  map_.set_version(3);
  map_.mutable_servers(7)->set_is_failed(false);
  sender_.install_map(map_);
  EXPECT_ERROR(receiver_.install_update(sender_.make_update(2)), ErrorCode::kConflict);
}

TEST_F(MapChangeIndexTest, RefusesChangesAfterAMissedVersion) {
  for (const uint64_t version : {2, 3}) {
    map_.set_version(version);
    map_.add_shards();
    sender_.install_map(map_);
  }
  EXPECT_ERROR(receiver_.install_update(sender_.make_update(2)), ErrorCode::kConflict);
}

}  // namespace
}  // namespace hlfs
