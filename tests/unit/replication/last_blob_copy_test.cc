// A group grows from one server, whose only copy of a blob is bad.
#include <gtest/gtest.h>

#include "replica_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr size_t kBlobCount = 200;

class LastBlobCopyTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.wait_for_convergence(), "");
    for (size_t index = 0; index < kBlobCount; ++index) {
      ASSERT_OK(simulator_.run_task(cluster_.find_service(0)->add_blob(10'000)));
    }
    blob_path_ = drive_.list_paths("replicas/0/blobs/").at(0);
  }
  void grow_group() {
    cluster_.move_group(0, {0, 1, 2});
    simulator_.run_for(20s);
  }
  static ReplicaClusterOptions make_options() {
    ReplicaClusterOptions options{.group_size = 1};
    options.replication.scrub_start_delay = 1h;
    return options;
  }

  ReplicaCluster cluster_{make_options()};
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedDrive& drive_ = cluster_.get_server(0).drive;
  std::string blob_path_;
};

TEST_F(LastBlobCopyTest, CorruptBlobIsReportedBeforeAnyScrub) {
  drive_.corrupt_file(blob_path_, kDiskBlockBytes);
  grow_group();
  for (const uint32_t server : {1, 2}) {
    EXPECT_EQ(cluster_.count_blob_files(server), kBlobCount - 1);
    EXPECT_EQ(cluster_.get_status(server)->damaged_blob_count(), 1);
  }
}

TEST_F(LastBlobCopyTest, UnreadableBlobBlocksNoOtherCopyAndIsFetchedOnceItIsReadable) {
  drive_.set_unreadable(blob_path_, true);
  grow_group();
  for (const uint32_t server : {1, 2}) {
    EXPECT_EQ(cluster_.count_blob_files(server), kBlobCount - 1) << cluster_.describe_group();
    EXPECT_GE(cluster_.get_status(server)->applied_index(), kBlobCount);
    EXPECT_EQ(cluster_.get_status(server)->missing_blob_count(), 1);
  }
  drive_.set_unreadable(blob_path_, false);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(LastBlobCopyTest, ServerWithTheUnreadableBlobIsNotReplaced) {
  drive_.set_unreadable(blob_path_, true);
  grow_group();
  cluster_.move_group(0, {1, 2});
  simulator_.run_for(30s);
  ASSERT_EQ(cluster_.count_blob_files(0), kBlobCount);
  drive_.set_unreadable(blob_path_, false);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

}  // namespace
}  // namespace hlfs
