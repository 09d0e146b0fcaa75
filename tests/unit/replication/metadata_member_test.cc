// Five voters, of which servers 3 and 4 store blobs only as substitutes.
#include <gmock/gmock.h>

#include "replica_cluster.h"
#include "storage/blob_store.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

class MetadataMemberTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(cluster_.wait_for_convergence(), ""); }

  CheckedService& get_service() { return *cluster_.find_service(cluster_.find_leader().value()); }

  void add_blobs(int count) {
    while (count-- > 0) {
      ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, simulator_.run_task(get_service().add_blob(20'000)));
      blobs_.push_back(blob);
    }
  }

  void expect_readable_blobs() {
    for (const proto::BlobReference& blob : blobs_) {
      EXPECT_OK(simulator_.run_task(get_service().get_leadership().read_blob(blob, 0, blob.size())));
    }
  }

  std::vector<size_t> count_files() {
    std::vector<size_t> counts;
    while (counts.size() < 6) counts.push_back(cluster_.count_blob_files(counts.size()));
    return counts;
  }

  // Requires three copies of each blob throughout.
  void move_group(const std::vector<uint32_t>& members) {
    cluster_.move_group(0, members);
    for (int step = 0; step < 2000; ++step) {
      simulator_.run_for(10ms);
      ASSERT_GE(std::ranges::count(count_files(), blobs_.size()), 3) << testing::PrintToString(count_files());
    }
    ASSERT_EQ(cluster_.wait_for_convergence(), "");
  }

  ReplicaCluster cluster_{{.server_count = 6, .group_size = 5, .has_metadata_members = true}};
  Simulator& simulator_ = cluster_.get_simulator();
  std::vector<proto::BlobReference> blobs_;
};

TEST_F(MetadataMemberTest, HealthyGroupStoresAndReadsBlobsOnlyOnHolders) {
  add_blobs(10);
  EXPECT_THAT(count_files(), ElementsAre(10, 10, 10, 0, 0, 0));
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(get_service().get_leadership().select_reading_follower().value_or(ServerId{0}), 3U);
  }
}

TEST_F(MetadataMemberTest, SubstituteKeepsCopiesAcrossRestartUntilHolderHasThem) {
  const ExpectedEvents events{"replication.substitute_transfer_started", "replication.surplus_copy_removed"};
  cluster_.crash_server(2);
  add_blobs(10);
  cluster_.crash_server(3, CrashMode::kPowerLoss);
  cluster_.start_server(3);
  simulator_.run_for(1min);
  EXPECT_THAT(count_files(), ElementsAre(10, 10, 0, 10, 0, 0));
  cluster_.start_server(2);
  move_group({0, 1, 2, 3, 4});
}

TEST_F(MetadataMemberTest, SubstituteKeepsCopiesIfHolderFailsDuringSlowVerification) {
  cluster_.crash_server(2);
  add_blobs(20);
  cluster_.get_server(1).drive.get_options().background_latency = 1s;
  cluster_.start_server(2);
  while (count_files()[2] < blobs_.size()) simulator_.run_for(10ms);
  simulator_.run_for(5s);
  cluster_.crash_server(2);
  simulator_.run_for(1min);
  EXPECT_THAT(count_files(), ElementsAre(20, 20, 20, 20, 0, 0));
  cluster_.start_server(2);
  simulator_.run_for(5min);
  EXPECT_THAT(count_files(), ElementsAre(20, 20, 20, 0, 0, 0));
}

TEST_F(MetadataMemberTest, ScrubRepairsTheCopyOfASubstitute) {
  cluster_.crash_server(2);
  add_blobs(1);
  SimulatedDrive& drive = cluster_.get_server(3).drive;
  const std::string path = drive.list_paths("replicas/0/blobs/").at(0);
  constexpr size_t kOffset = 10'000;
  drive.corrupt_file(path, kOffset);
  ASSERT_NE(drive.read_durable_file(path).value().at(kOffset), 'b');
  simulator_.run_for(1min);
  EXPECT_EQ(drive.read_durable_file(path).value().at(kOffset), 'b');
}

TEST_F(MetadataMemberTest, TwoPausedHoldersDelayOneUploadByLessThanLease) {
  for (const uint32_t id : {1, 2}) cluster_.get_server(id).process.pause();
  const Instant start_time = simulator_.get_time();
  add_blobs(10);
  EXPECT_LT(simulator_.get_time() - start_time, 900ms);
  EXPECT_THAT(count_files(), ElementsAre(10, 0, 0, 10, 10, 0));
}

TEST_F(MetadataMemberTest, HolderWithHungDiskHasSubstituteWhileFurtherUploadsArrive) {
  cluster_.get_server(1).drive.get_options().is_hung = true;
  std::array<std::optional<Result<proto::BlobReference>>, 24> results;
  TaskScope uploads;
  for (size_t index = 0; index < results.size(); ++index) {
    uploads.spawn(store_result(get_service().add_blob(20'000), results[index]));
    simulator_.run_for(250ms);
    // Once the hang is known, no upload waits for that holder.
    for (size_t earlier = 0; index >= 5 && earlier <= index; ++earlier) ASSERT_TRUE(results[earlier]) << earlier;
  }
  for (const auto& result : results) EXPECT_OK(*result);
  EXPECT_THAT(count_files(), ElementsAre(24, 0, 24, 24, 0, 0));
}

TEST_F(MetadataMemberTest, FullHolderHasSubstitute) {
  SimulatedDrive& drive = cluster_.get_server(1).drive;
  drive.get_options().capacity_bytes = drive.get_used_bytes();
  add_blobs(10);
  EXPECT_THAT(count_files(), ElementsAre(10, 0, 10, 10, 0, 0));
}

TEST_F(MetadataMemberTest, BlobsSurviveLossOfBothHoldersThatStoredThem) {
  cluster_.get_network().isolate(cluster_.get_server(2).process);
  add_blobs(10);
  for (const uint32_t id : {0, 1}) cluster_.crash_server(id, CrashMode::kPowerLoss);
  cluster_.get_network().heal_all();
  simulator_.run_for(2s);
  expect_readable_blobs();
  simulator_.run_for(20s);
  EXPECT_EQ(cluster_.find_leader(), 2);
  EXPECT_EQ(count_files()[2], 10);
}

TEST_F(MetadataMemberTest, EveryChangeOfRolesKeepsThreeCopies) {
  add_blobs(100);
  for (uint32_t id = 0; id < 6; ++id) cluster_.get_server(id).drive.get_options().job_latency = 100ms;
  const std::vector<std::vector<uint32_t>> placements = {
      {0, 1, 3, 2, 4}, {4, 2, 0, 1, 3}, {4, 2, 1, 3, 5}, {4, 2, 5}, {0, 2, 5, 4, 1}};
  for (const std::vector<uint32_t>& members : placements) ASSERT_NO_FATAL_FAILURE(move_group(members));
  expect_readable_blobs();
}

// Without a scrub, and without another copy whose deletion would have the files verified.
class IncompleteFileTest : public testing::Test {
 protected:
  static ReplicaClusterOptions make_options() {
    ReplicaClusterOptions options{.server_count = 5, .group_size = 5, .has_metadata_members = true};
    options.replication.scrub_start_delay = 24h;
    return options;
  }

  // Gives server 3 the only substitute copy, and makes that look like the file of an interrupted upload.
  void SetUp() override {
    ASSERT_EQ(cluster_.wait_for_convergence(), "");
    cluster_.crash_server(2);
    ASSERT_OK_AND_ASSIGN(blob_, simulator_.run_task(cluster_.find_service(0)->add_blob(20'000)));
    simulator_.run_for(5s);
    drive_.corrupt_file(drive_.list_paths("replicas/0/blobs/").at(0), 2 * kDiskBlockBytes);
  }

  Status verify_blob(uint32_t server) {
    return simulator_.run_task(cluster_.get_server(server).host->find_blobs(ShardId{0})->verify_blob(blob_));
  }

  ReplicaCluster cluster_{make_options()};
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedDrive& drive_ = cluster_.get_server(3).drive;
  proto::BlobReference blob_;
};

TEST_F(IncompleteFileTest, PromotedSubstituteReplacesItAlsoAfterARestart) {
  drive_.get_options().background_latency = 1h;
  cluster_.move_group(0, {0, 1, 3});
  simulator_.run_for(10s);
  cluster_.crash_server(3);
  drive_.get_options() = {};
  cluster_.start_server(3);
  simulator_.run_for(20s);
  EXPECT_OK(verify_blob(3));
}

TEST_F(IncompleteFileTest, SubstituteRepairsItOnRequest) {
  cluster_.get_server(3).host->request_blob_repair(ShardId{0}, blob_);
  simulator_.run_for(5s);
  EXPECT_OK(verify_blob(3));
}

// The parameter is the number of earlier blobs. Without any, the reserve is so small that the holder loads a snapshot.
class IncompleteUploadTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(SnapshotAndLog, IncompleteUploadTest, testing::Values(0, 20));

TEST_P(IncompleteUploadTest, FullHolderThatDefersTheBlobDoesNotCountItsFile) {
  ReplicaClusterOptions options;
  options.replication.scrub_start_delay = 24h;
  ReplicaCluster cluster(options);
  Simulator& simulator = cluster.get_simulator();
  ASSERT_EQ(cluster.wait_for_convergence(), "");
  for (int count = 0; count < GetParam(); ++count)
    ASSERT_OK(simulator.run_task(cluster.find_service(0)->add_blob(1 << 20)));
  ASSERT_EQ(cluster.wait_for_convergence(), "");
  // Server 2 has stored the upload, but not its entry.
  SimulatedDrive& drive = cluster.get_server(2).drive;
  drive.get_options().log_latency = 1h;
  ASSERT_OK(simulator.run_task(cluster.find_service(0)->add_blob(1 << 20)));
  simulator.run_for(100ms);
  drive.get_options().is_hung = true;
  cluster.crash_server(2);
  drive.corrupt_file(drive.list_paths("replicas/0/blobs/").back(), 2 * kDiskBlockBytes);
  drive.get_options() = {.capacity_bytes = drive.get_used_bytes() * 11 / 10};
  cluster.start_server(2);
  simulator.run_for(1min);
  drive.get_options() = {};
  EXPECT_EQ(cluster.wait_for_convergence(), "");
}

TEST_F(MetadataMemberTest, LeaderWithoutBlobsDoesNotWaitForAPausedHolder) {
  add_blobs(1);
  for (const uint32_t id : {0, 1, 2}) cluster_.get_server(id).drive.get_options().capacity_bytes = 0;
  cluster_.get_server(0).process.pause();
  simulator_.run_for(3s);
  ASSERT_GE(cluster_.find_leader().value(), 3U);
  cluster_.get_server(0).process.resume();
  simulator_.run_for(3s);
  ASSERT_GE(cluster_.find_leader().value(), 3U);
  cluster_.get_server(0).process.pause();
  const Instant start_time = simulator_.get_time();
  expect_readable_blobs();
  EXPECT_LT(simulator_.get_time() - start_time, 1500ms);
}

TEST_F(MetadataMemberTest, NewMetadataMembersFetchNoBlob) {
  add_blobs(10);
  move_group({0, 1, 2});
  const uint64_t fetch_count = get_event_counts().at("replication.blob_fetched");
  move_group({0, 1, 2, 4, 5});
  EXPECT_EQ(get_event_counts().at("replication.blob_fetched"), fetch_count);
}

}  // namespace
}  // namespace hlfs
