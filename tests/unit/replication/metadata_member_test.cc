// Five voters, of which servers 3 and 4 store blobs only as substitutes.
#include <gmock/gmock.h>

#include "replica_cluster.h"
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

TEST_F(MetadataMemberTest, TwoPausedHoldersDelayOneUploadByLessThanLease) {
  for (const uint32_t id : {1, 2}) cluster_.get_server(id).process.pause();
  const Instant start_time = simulator_.get_time();
  add_blobs(10);
  EXPECT_LT(simulator_.get_time() - start_time, 900ms);
  EXPECT_THAT(count_files(), ElementsAre(10, 0, 0, 10, 10, 0));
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

TEST_F(MetadataMemberTest, NewMetadataMembersFetchNoBlob) {
  add_blobs(10);
  move_group({0, 1, 2});
  const uint64_t fetch_count = get_event_counts().at("replication.blob_fetched");
  move_group({0, 1, 2, 4, 5});
  EXPECT_EQ(get_event_counts().at("replication.blob_fetched"), fetch_count);
}

}  // namespace
}  // namespace hlfs
