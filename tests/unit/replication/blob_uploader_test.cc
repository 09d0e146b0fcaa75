// Uploads that succeed at a majority, while a follower is still receiving or storing them.
#include "common/event_counter.h"
#include "replica_cluster.h"
#include "replication/recent_blob_cache.h"
#include "storage/blob_store.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr size_t kBlobBytes = 1 << 20;
constexpr size_t kMaximumLateBlobCount = 4;
constexpr int64_t kSlowBytesPerSecond = 2'000'000;
constexpr Duration kSlowTransferDuration = 500ms;

class BlobUploaderTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.wait_for_convergence(), "");
    initial_fetch_count_ = get_event_counts().at("replication.blob_fetched");
  }

  CheckedService& get_service() { return *cluster_.find_service(cluster_.find_leader().value()); }
  void limit_link(uint32_t server, int64_t bytes_per_second) {
    cluster_.get_network().limit_bandwidth(cluster_.get_server(server).process, bytes_per_second);
  }
  // A simulated job occasionally takes 20 times its latency.
  void remove_drive_latencies() {
    for (const uint32_t server : {0, 1, 2}) {
      cluster_.get_server(server).drive.get_options() = {.log_latency = 10us, .job_latency = 10us};
    }
  }
  Task<> add_blob() {
    EXPECT_OK(co_await get_service().add_blob(kBlobBytes));
    ++added_count_;
  }
  Duration measure_duration(Task<> task) {
    const Instant start_time = simulator_.get_time();
    simulator_.run_task(std::move(task));
    return simulator_.get_time() - start_time;
  }
  uint64_t count_fetches() const { return get_event_counts().at("replication.blob_fetched") - initial_fetch_count_; }

  ReplicaCluster cluster_{{.replication = {.maximum_late_transfer_bytes = kMaximumLateBlobCount * kBlobBytes,
                                           .recent_blob_bytes = 2 * kBlobBytes}}};
  Simulator& simulator_ = cluster_.get_simulator();
  size_t added_count_ = 0;
  uint64_t initial_fetch_count_ = 0;
};

TEST_F(BlobUploaderTest, SlowFollowerDelaysNoUploadAndReceivesEachBlobOnce) {
  limit_link(2, kSlowBytesPerSecond);
  while (added_count_ < kMaximumLateBlobCount) EXPECT_LT(measure_duration(add_blob()), kSlowTransferDuration / 5);
  EXPECT_EQ(cluster_.count_blob_files(1), added_count_);
  EXPECT_EQ(cluster_.count_blob_files(2), 0);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
  EXPECT_EQ(count_fetches(), 0);
}

TEST_F(BlobUploaderTest, BacklogOfSlowFollowerIsBounded) {
  limit_link(2, kSlowBytesPerSecond);
  while (added_count_ < 3 * kMaximumLateBlobCount) {
    simulator_.run_task(add_blob());
    EXPECT_LE(added_count_, cluster_.count_blob_files(2) + kMaximumLateBlobCount);
  }
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
  EXPECT_EQ(count_fetches(), 0);
}

// Server 2 lacks the first blob, and server 1 the second. With both in the log, neither could write a later entry.
TEST_F(BlobUploaderTest, CommandsDoNotWaitWhileEachFollowerLacksAnotherBlob) {
  DriveOptions& first_drive = cluster_.get_server(1).drive.get_options();
  DriveOptions& second_drive = cluster_.get_server(2).drive.get_options();
  second_drive.job_latency = 900ms;
  simulator_.run_task(add_blob());
  simulator_.run_for(10ms);
  std::swap(first_drive, second_drive);
  get_service().spawn(add_blob());
  simulator_.run_for(10ms);
  first_drive = {};  // New log segments are jobs too.
  while (added_count_ < 2) ASSERT_LT(measure_duration(get_service().write_row("row", "value")), 50ms);
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(BlobUploaderTest, FirstCopyHasTheLeadersLinkToItself) {
  remove_drive_latencies();
  limit_link(0, 50 * kBlobBytes);
  while (added_count_ < 3) {
    EXPECT_LT(measure_duration(add_blob()), 30ms);
    simulator_.run_for(100ms);
    for (const uint32_t server : {1, 2}) EXPECT_EQ(cluster_.count_blob_files(server), added_count_);
  }
  EXPECT_EQ(count_fetches(), 0);
}

TEST_F(BlobUploaderTest, SlowFirstFollowerDelaysOneUploadByTheDeferralTimeout) {
  remove_drive_latencies();
  limit_link(1, kSlowBytesPerSecond);
  for (const Duration limit : {70ms, 20ms, 20ms}) {
    EXPECT_LT(measure_duration(add_blob()), limit);
    simulator_.run_for(2 * kSlowTransferDuration);
  }
  EXPECT_EQ(cluster_.wait_for_convergence(), "");
}

TEST_F(BlobUploaderTest, LeaderReadsItsLatestBlobsFromMemoryUntilTheyExpire) {
  std::vector<proto::BlobReference> blobs;
  while (blobs.size() < 3) blobs.push_back(simulator_.run_task(get_service().add_blob(kBlobBytes)).value());
  cluster_.get_server(0).drive.get_options().job_latency = 10ms;
  const auto is_cached = [&](const proto::BlobReference& blob) {
    const Buffer expected =
        simulator_.run_task(cluster_.get_server(1).host->read_blob(ShardId{0}, blob, 5, 100)).value();
    const Instant start_time = simulator_.get_time();
    EXPECT_EQ(simulator_.run_task(get_service().get_leadership().read_blob(blob, 5, 100)).value().get_view(),
              expected.get_view());
    return simulator_.get_time() == start_time;
  };
  EXPECT_FALSE(is_cached(blobs[0]));
  EXPECT_TRUE(is_cached(blobs[1]));
  EXPECT_TRUE(is_cached(blobs[2]));
  simulator_.run_for(RecentBlobCache::kLifetime + 1s);
  EXPECT_FALSE(is_cached(blobs[2]));
}

TEST_F(BlobUploaderTest, MoveWaitsForEveryReplica) {
  limit_link(2, kSlowBytesPerSecond);
  ASSERT_OK(simulator_.run_task(
      get_service().get_leadership().upload_blob(Buffer(std::string(kBlobBytes, 'm')), /*is_move=*/true)));
  EXPECT_EQ(cluster_.count_blob_files(2), 1);
}

TEST_F(BlobUploaderTest, StalledTransferWithholdsEntriesOnlyUntilTheStragglerTimeout) {
  cluster_.get_server(2).drive.get_options().job_latency = 15s;
  simulator_.run_task(add_blob());
  simulator_.run_for(500ms);
  EXPECT_LT(cluster_.get_status(2)->commit_index(), cluster_.get_status(0)->commit_index());
  simulator_.run_for(1s);
  EXPECT_EQ(cluster_.get_status(2)->commit_index(), cluster_.get_status(0)->commit_index());
}

TEST_F(BlobUploaderTest, LeadershipMovesToAFollowerWithALateTransfer) {
  limit_link(2, 10 * kSlowBytesPerSecond);
  while (added_count_ < 3) simulator_.run_task(add_blob());
  ASSERT_LT(cluster_.count_blob_files(2), added_count_);
  cluster_.move_group(0, {2, 0, 1});
  ASSERT_TRUE(simulator_.run_until([&] { return cluster_.find_leader() == 2; }, 1s));
  EXPECT_EQ(cluster_.count_blob_files(2), added_count_);
}

class BlobUploaderFailureTest : public BlobUploaderTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(BlobUploaderFailureTest, BlobSurvivesTheLossOfOneOfItsTwoCopies) {
  limit_link(2, kSlowBytesPerSecond);
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, simulator_.run_task(get_service().add_blob(kBlobBytes)));
  ASSERT_EQ(cluster_.count_blob_files(2), 0);
  cluster_.crash_server(GetParam(), CrashMode::kPowerLoss);
  simulator_.run_for(5s);
  simulator_.run_task(add_blob());
  EXPECT_OK(simulator_.run_task(cluster_.get_server(2).host->find_blobs(ShardId{0})->verify_blob(blob)));
}

INSTANTIATE_TEST_SUITE_P(LeaderAndFollower, BlobUploaderFailureTest, testing::Values(0, 1));

}  // namespace
}  // namespace hlfs
