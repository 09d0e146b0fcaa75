// One server's disk hangs, fails or is full.
#include <gmock/gmock.h>

#include "replica_cluster.h"
#include "storage/blob_store.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr size_t kBlobBytes = 256 << 10;

class FailingDiskTest : public testing::Test {
 protected:
  explicit FailingDiskTest(const ReplicaClusterOptions& options = {}) : cluster_(options) {}
  void SetUp() override { ASSERT_EQ(cluster_.wait_for_convergence(), ""); }
  SimulatedDrive& get_drive(uint32_t server) { return cluster_.get_server(server).drive; }
  CheckedService& wait_for_service() {
    HLFS_CHECK(simulator_.run_until([&] { return cluster_.find_leader().has_value(); }, 20s), "{}",
               cluster_.describe_group());
    return *cluster_.find_service(*cluster_.find_leader());
  }
  Result<proto::BlobReference> add_blob() { return simulator_.run_task(wait_for_service().add_blob(kBlobBytes)); }
  void add_blobs(int blob_count) {
    for (int index = 0; index < blob_count; ++index) blobs_.push_back(add_blob().value());
  }
  void delete_blobs(size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index) {
      simulator_.run_task(wait_for_service().delete_blob(blobs_.at(index).id()), 20s);
    }
  }
  // Server 1 has space for about 90 of the 120 blobs.
  void overfill_follower() {
    get_drive(1).get_options().capacity_bytes = 100 * kBlobBytes;
    add_blobs(120);
  }
  Status verify_first_blob(uint32_t server) {
    return simulator_.run_task(cluster_.get_server(server).host->find_blobs(ShardId{0})->verify_blob(blobs_.at(0)));
  }

  ReplicaCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  std::vector<proto::BlobReference> blobs_;
};

TEST_F(FailingDiskTest, HungReadEndsTheLeadershipAndRedirectsItsClient) {
  add_blobs(1);
  simulator_.run_for(2s);
  get_drive(0).get_options().job_latency = 1min;
  std::optional<Result<Buffer>> content;
  TaskScope tasks;
  Notifier finished;
  tasks.spawn(store_result(cluster_.get_server(0).host->read_blob(ShardId{0}, blobs_[0], 0, 1), content, &finished));
  ASSERT_TRUE(simulator_.run_until([&] { return content && cluster_.find_leader().value_or(0) != 0; }, 6s));
  EXPECT_ERROR(*content, ErrorCode::kNotFound);
  EXPECT_THAT(cluster_.get_status(0)->blocked_reason(), testing::HasSubstr("does not respond"));
}

TEST_F(FailingDiskTest, LeaderWhoseRowsAreNotWrittenTransfersTheLeadership) {
  // These writes leave spare segments, in which the log continues.
  for (int index = 0; index < 500; ++index) simulator_.run_task(wait_for_service().write_row("row", "value"));
  simulator_.run_for(4s);
  get_drive(0).get_options().job_latency = 1min;
  for (int index = 0; index < 20; ++index) {
    proto::Command command;
    proto::RowWrite& write = *command.add_writes();
    write.set_key(fmt::format("row{}", index));
    write.set_value(std::string(10'000, 'v'));
    wait_for_service().propose_command(command);
    simulator_.run_for(5ms);
  }
  ASSERT_TRUE(simulator_.run_until([&] { return cluster_.find_leader().value_or(0) != 0; }, 6s));
  EXPECT_THAT(cluster_.get_status(0)->blocked_reason(), testing::HasSubstr("cannot apply entries"));
}

TEST_F(FailingDiskTest, IdleServerNoticesItsFailedDisk) {
  simulator_.run_for(10s);
  get_drive(1).get_options().error_probability = 1;
  EXPECT_TRUE(simulator_.run_until([&] { return !cluster_.get_server(1).is_running(); }, 11s));
}

TEST_F(FailingDiskTest, ScrubReplacesACorruptBlobWithinTheReserve) {
  add_blobs(50);
  get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() * 110 / 100;
  get_drive(1).corrupt_file(get_drive(1).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  simulator_.run_for(15s);
  EXPECT_OK(verify_first_blob(1));
}

TEST_F(FailingDiskTest, ScrubReportsARepairThatItCannotStoreAndRepeatsIt) {
  add_blobs(1);
  simulator_.run_for(2s);
  get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() + kBlobBytes / 2;
  get_drive(1).corrupt_file(get_drive(1).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  ASSERT_TRUE(simulator_.run_until([&] { return cluster_.get_status(1)->damaged_blob_count() == 1; }, 15s));
  get_drive(1).get_options() = {};
  // The next pass begins after at least 5 s.
  EXPECT_TRUE(simulator_.run_until([&] { return cluster_.get_status(1)->damaged_blob_count() == 0; }, 3s));
  EXPECT_OK(verify_first_blob(1));
}

TEST_F(FailingDiskTest, ScrubRestoresABlobDirectoryThatHasDisappeared) {
  add_blobs(1);
  simulator_.run_for(2s);
  ASSERT_OK(simulator_.run_task(cluster_.get_server(1).disks->get_primary().remove_path("replicas/0/blobs")));
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(FailingDiskTest, GroupWithAFullFollowerSurvivesACrashAndRecoversAfterDeletions) {
  overfill_follower();
  cluster_.crash_server(0);
  delete_blobs(0, 100);
  EXPECT_OK(simulator_.run_task(wait_for_service().get_leadership().read_blob(blobs_.back(), 0, 1)));
  cluster_.start_server(0);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(FailingDiskTest, FullFollowerDoesNotDelayTheFailoverFromASilentLeader) {
  add_blobs(400);
  simulator_.run_for(2s);
  // Most of the reserve is free, and a quarter of it holds the following blobs.
  get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() * 111 / 100;
  for (int index = 0; index < 50; ++index) ASSERT_OK(simulator_.run_task(wait_for_service().add_blob(10'000)));
  ASSERT_EQ(cluster_.count_blob_files(1), 400);
  cluster_.get_server(0).process.pause();
  EXPECT_TRUE(simulator_.run_until([&] { return cluster_.find_service(2) != nullptr; }, 2s));
  cluster_.get_server(0).process.resume();
  get_drive(1).get_options() = {};
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(FailingDiskTest, FullFollowerThatHasCaughtUpAlwaysReportsItsMissingBlobs) {
  overfill_follower();
  const auto appears_complete = [&] {
    const std::optional<proto::ReplicaStatus> status = cluster_.get_status(1);
    return status && status->applied_index() >= cluster_.get_status(0)->commit_index() &&
           !status->is_checking_blobs() && status->missing_blob_count() == 0;
  };
  EXPECT_FALSE(simulator_.run_until(appears_complete, 30s));
  cluster_.crash_server(1);
  cluster_.start_server(1);
  EXPECT_FALSE(simulator_.run_until(appears_complete, 10s));
  EXPECT_EQ(cluster_.get_status(1)->missing_blob_count(), blobs_.size() - cluster_.count_blob_files(1));
}

TEST_F(FailingDiskTest, SnapshotThatFillsTheDiskFinishesAfterDeletions) {
  add_blobs(120);
  simulator_.run_for(2s);
  cluster_.crash_server(1);
  get_drive(1).wipe();
  get_drive(1).get_options().capacity_bytes = 100 * kBlobBytes;
  cluster_.start_server(1);
  simulator_.run_for(10s);
  delete_blobs(0, 100);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(FailingDiskTest, RebuiltFollowerStoresItsLastBlobsWithinTheReserve) {
  add_blobs(200);
  simulator_.run_for(5s);
  // About two blobs do not fit outside the reserve, a quarter of which holds five.
  const uint64_t capacity_bytes = (get_drive(1).get_used_bytes() - 3 * kBlobBytes) * 10 / 9;
  cluster_.crash_server(1);
  get_drive(1).wipe();
  get_drive(1).get_options().capacity_bytes = capacity_bytes;
  cluster_.start_server(1);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
  EXPECT_TRUE(cluster_.get_server(1).disks->is_full(0));
}

// Each new leader restarts the delay before it reclaims deleted files.
TEST_F(FailingDiskTest, UploadThatFitsNoMajorityKeepsTheLeader) {
  add_blobs(20);
  simulator_.run_for(5s);
  for (const uint32_t server : {0, 1}) {
    get_drive(server).get_options().capacity_bytes = (get_drive(server).get_used_bytes() + kBlobBytes / 2) * 10 / 9;
  }
  const Term term = cluster_.get_status(0)->term();
  EXPECT_ERROR(add_blob(), ErrorCode::kNoSpace);
  simulator_.run_for(10s);
  EXPECT_EQ(cluster_.get_status(0)->term(), term);
}

TEST_F(FailingDiskTest, FullFollowerBesideAnExcludedOneIsNoLackOfSpace) {
  add_blobs(2);
  simulator_.run_for(2s);
  get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() * 109 / 100;
  cluster_.stop_server(2);
  ASSERT_TRUE(simulator_.run_until([&] { return cluster_.get_status(0)->excluded_learners_size() == 1; }, 10s));
  EXPECT_ERROR(add_blob(), ErrorCode::kUnreachable);
}

// Server 1 has no free block, and has passed every entry that it has received to its log, which waits for space.
class BlockedLogTest : public FailingDiskTest {
 protected:
  BlockedLogTest() : FailingDiskTest({.replication = {}}) {}

  void fill_follower() {
    add_blobs(200);
    simulator_.run_for(10s);
    get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes();
    simulator_.run_for(100ms);
  }
  void write_rows(size_t byte_count) {
    constexpr size_t kValueBytes = 256 << 10;
    for (size_t offset = 0; offset < byte_count; offset += kValueBytes) {
      simulator_.run_task(wait_for_service().write_row("row", std::string(kValueBytes, 'v')));
    }
  }
  // While server 2 is silent, the leader needs server 1 for a majority, which makes it append without space.
  void force_follower_to_append() {
    const Term term = cluster_.get_status(0)->term();
    cluster_.get_server(2).process.pause();
    simulator_.run_for(1500ms);
    cluster_.get_server(2).process.resume();
    simulator_.run_for(1s);
    ASSERT_EQ(cluster_.get_status(0)->term(), term);
  }
};

// The leader sends no further entry, so the follower's commit index does not pass its written index.
TEST_F(BlockedLogTest, FollowerRemovesBlobsWhoseDeletionsItHasNotReceived) {
  fill_follower();
  write_rows(RaftOptions().maximum_inflight_bytes + (1 << 20));
  force_follower_to_append();
  delete_blobs(0, blobs_.size());
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(BlockedLogTest, FollowerRemovesBlobsWhoseDeletionsItCannotLog) {
  fill_follower();
  write_rows(4 << 20);
  delete_blobs(0, blobs_.size());
  force_follower_to_append();
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

}  // namespace
}  // namespace hlfs
