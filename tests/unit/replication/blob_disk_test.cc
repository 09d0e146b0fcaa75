// Groups whose servers have several blob disks, without a scrub that could hide a missing blob.
#include <gmock/gmock.h>

#include "replica_cluster.h"
#include "storage/blob_store.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::HasSubstr;

constexpr size_t kBlobCount = 90;
constexpr ShardId kShard{0};

class BlobDiskTest : public testing::Test {
 protected:
  void start_cluster(ReplicaClusterOptions options = {.blob_drives = std::vector<DriveOptions>(3)}) {
    options.replication.scrub_start_delay = 24h;
    cluster_.emplace(options);
    expect_convergence();
    add_blobs(kBlobCount);
    expect_convergence();
  }
  void expect_convergence() { EXPECT_EQ(cluster_->wait_for_convergence(), ""); }
  Simulator& get_simulator() { return cluster_->get_simulator(); }
  SimulatedDrive& get_drive(uint32_t server, size_t index) {
    return cluster_->get_server(server).drives.get_blob_drive(index);
  }
  std::vector<std::string> list_files(uint32_t server, size_t index) {
    return get_drive(server, index).list_paths("replicas/");
  }
  std::string get_failure(uint32_t server, size_t index) {
    return cluster_->get_server(server).disks->list_statuses().at(index).failure();
  }
  CheckedService& wait_for_service() {
    HLFS_CHECK(get_simulator().run_until([&] { return cluster_->find_leader().has_value(); }, 10s));
    return *cluster_->find_service(*cluster_->find_leader());
  }
  void add_blobs(size_t count) {
    for (; count > 0; --count) blobs_.push_back(get_simulator().run_task(wait_for_service().add_blob(5000)).value());
  }
  size_t count_readable_blobs(uint32_t server) {
    return std::ranges::count_if(blobs_, [&](const proto::BlobReference& blob) {
      return get_simulator().run_task(cluster_->get_server(server).host->read_blob(kShard, blob, 0, 5000)).has_value();
    });
  }
  void restart_server(uint32_t server) {
    cluster_->crash_server(server, CrashMode::kPowerLoss);
    cluster_->start_server(server);
  }
  static uint64_t count_fetches() { return get_event_counts().at("replication.blob_fetched"); }

  std::optional<ReplicaCluster> cluster_;
  std::vector<proto::BlobReference> blobs_;
};

TEST_F(BlobDiskTest, ServersWithEqualDisksChooseEqualSlots) {
  start_cluster();
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_GT(list_files(0, index).size(), kBlobCount / 6);
    EXPECT_EQ(list_files(0, index), list_files(1, index));
  }
}

TEST_F(BlobDiskTest, UnavailableDiskIsRebuiltOnTheOthersWithoutAnElectionAndRejoins) {
  const std::pair<DriveOptions, const char*> faults[] = {{{.error_probability = 1}, "I/O error"},
                                                         {{.is_hung = true}, "not responded"},
                                                         {{.is_mounted = false}, "not mounted"}};
  for (const auto& [options, expected_failure] : faults) {
    SCOPED_TRACE(expected_failure);
    const ExpectedEvents events{"disk.failed", "replication.missing_blob_restored", "blob.relocated"};
    start_cluster();
    const Term term = cluster_->get_status(0)->term();
    get_drive(0, 1).get_options() = options;
    add_blobs(10);
    get_simulator().run_for(5s);
    EXPECT_THAT(get_failure(0, 1), HasSubstr(expected_failure));
    EXPECT_EQ(list_files(0, 0).size() + list_files(0, 2).size(), kBlobCount + 10);
    get_drive(0, 1).get_options() = {};
    get_simulator().run_for(5s);
    EXPECT_EQ(list_files(0, 1), list_files(1, 1));
    expect_convergence();
    EXPECT_EQ(cluster_->get_status(0)->term(), term);
  }
}

TEST_F(BlobDiskTest, EmptyAndOldDisksAreRefilledWithAndWithoutARestart) {
  for (const bool is_old : {false, true}) {
    for (const bool restarts : {false, true}) {
      start_cluster();
      const auto image = get_drive(1, 0).save_image();
      add_blobs(30);
      expect_convergence();
      get_drive(1, 0).replace_device(is_old ? image.get() : nullptr);
      if (restarts) restart_server(1);
      get_simulator().run_for(5s);
      EXPECT_EQ(list_files(1, 0), list_files(0, 0));
      expect_convergence();
    }
  }
}

TEST_F(BlobDiskTest, SweepFindsTheBlobsOfManyRunsAndTerms) {
  start_cluster();
  for (int round = 0; round < 3; ++round) {
    restart_server(0);
    expect_convergence();
    add_blobs(200);
  }
  expect_convergence();
  get_drive(1, 0).replace_device();
  get_simulator().run_for(10s);
  EXPECT_EQ(list_files(1, 0), list_files(0, 0));
}

TEST_F(BlobDiskTest, ScrubOfALargeServerEndsWithinItsMaximumDuration) {
  ReplicaClusterOptions options{.blob_drives = std::vector<DriveOptions>(3, {.capacity_bytes = 8 << 20})};
  options.replication.minimum_scrub_bytes_per_second = 1;
  options.replication.maximum_scrub_duration = 20s;
  cluster_.emplace(options);
  for (int index = 0; index < 16; ++index) ASSERT_OK(get_simulator().run_task(wait_for_service().add_blob(512 << 10)));
  expect_convergence();
  for (size_t index = 0; index < 3; ++index) {
    for (const std::string& path : list_files(1, index)) get_drive(1, index).corrupt_file(path, 0);
  }
  const uint64_t initial_count = get_event_counts().at("replication.blob_repaired");
  get_simulator().run_for(options.replication.scrub_start_delay);
  EXPECT_LT(get_event_counts().at("replication.blob_repaired") - initial_count, 8);
  get_simulator().run_for(20s);
  EXPECT_EQ(get_event_counts().at("replication.blob_repaired") - initial_count, 16);
}

TEST_F(BlobDiskTest, SwappedDisksKeepTheirBlobs) {
  start_cluster();
  const uint64_t fetch_count = count_fetches();
  const auto image = get_drive(1, 0).save_image();
  get_drive(1, 0).replace_device(get_drive(1, 2).save_image().get());
  get_drive(1, 2).replace_device(image.get());
  restart_server(1);
  get_simulator().run_for(5s);
  EXPECT_EQ(list_files(1, 0), list_files(0, 2));
  EXPECT_EQ(count_fetches(), fetch_count);
}

TEST_F(BlobDiskTest, ForeignAndDuplicateDisksAreRefusedAndUnchanged) {
  const ExpectedEvents events{"disk.duplicate_refused"};
  for (const auto& [owner, expected_failure] : {std::pair(0, "belongs to server 0"), {1, "duplicate of /blobs0"}}) {
    start_cluster();
    get_drive(1, 1).replace_device(get_drive(owner, 0).save_image().get());
    get_simulator().run_for(5s);
    EXPECT_THAT(get_failure(1, 1), HasSubstr(expected_failure));
    EXPECT_EQ(list_files(1, 1), list_files(0, 0));
    EXPECT_EQ(list_files(1, 0).size() + list_files(1, 2).size(), kBlobCount);
  }
}

TEST_F(BlobDiskTest, BlobsOfDisksThatAllServersLackForAWhileAreNotLost) {
  start_cluster({.server_count = 6, .blob_drives = std::vector<DriveOptions>(3)});
  for (const uint32_t server : {0, 1, 2}) get_drive(server, 1).get_options().is_mounted = false;
  for (const uint32_t server : {0, 1, 2}) restart_server(server);
  cluster_->move_group(0, {3, 4, 5});
  get_simulator().run_for(30s);
  EXPECT_EQ(cluster_->get_status(0).value().missing_blob_count(), list_files(0, 1).size());
  EXPECT_EQ(cluster_->get_status(0)->damaged_blob_count(), 0);
  for (const uint32_t server : {0, 1, 2}) get_drive(server, 1).get_options().is_mounted = true;
  expect_convergence();
  EXPECT_EQ(count_readable_blobs(3), kBlobCount);
}

TEST_F(BlobDiskTest, MemberStaysWhileItHasTheOnlyCopies) {
  start_cluster();
  for (const uint32_t server : {0, 1}) {
    for (const size_t index : {0, 2}) get_drive(server, index).get_options().capacity_bytes = 1 << 12;
    get_drive(server, 1).get_options().error_probability = 1;
  }
  get_simulator().run_for(2s);
  cluster_->move_group(0, {0, 1});
  get_simulator().run_for(10s);
  EXPECT_EQ(cluster_->get_status(0)->voters_size(), 3);
  EXPECT_EQ(count_readable_blobs(0), kBlobCount);
  cluster_->stop_server(2);
  get_simulator().run_for(5s);
  EXPECT_THAT(cluster_->get_status(0)->excluded_learners(), testing::ElementsAre(2));
  cluster_->start_server(2);
  get_simulator().run_for(10s);
  EXPECT_EQ(count_readable_blobs(0), kBlobCount);
  for (const uint32_t server : {0, 1}) {
    get_drive(server, 1).replace_device();
    for (const size_t index : {0, 1, 2}) get_drive(server, index).get_options() = {};
  }
  expect_convergence();
}

TEST_F(BlobDiskTest, ServerWithoutABlobDiskFetchesNoBlob) {
  start_cluster({.blob_drives = std::vector<DriveOptions>(1)});
  get_drive(1, 0).get_options().is_mounted = false;
  get_simulator().run_for(2s);
  const uint64_t fetch_count = count_fetches();
  add_blobs(1);
  get_simulator().run_for(30s);
  EXPECT_EQ(count_fetches() - fetch_count, 0);
  get_drive(1, 0).get_options().is_mounted = true;
  expect_convergence();
}

TEST_F(BlobDiskTest, UploadIsRetryableWhileNoServerHasABlobDisk) {
  start_cluster({.blob_drives = std::vector<DriveOptions>(1)});
  for (const uint32_t server : {0, 1, 2}) get_drive(server, 0).get_options().is_mounted = false;
  get_simulator().run_for(2s);
  EXPECT_ERROR(get_simulator().run_task(wait_for_service().add_blob(5000)), ErrorCode::kUnreachable);
}

TEST_F(BlobDiskTest, SoleServerServesItsOtherDisksAndThenTheReturnedOne) {
  start_cluster({.server_count = 1, .group_size = 1, .blob_drives = std::vector<DriveOptions>(3)});
  get_drive(0, 1).get_options().is_mounted = false;
  get_simulator().run_for(30s);
  EXPECT_EQ(count_readable_blobs(0), kBlobCount - list_files(0, 1).size());
  get_drive(0, 1).get_options().is_mounted = true;
  get_simulator().run_for(5s);
  EXPECT_EQ(count_readable_blobs(0), kBlobCount);
}

TEST_F(BlobDiskTest, FollowerFetchesAnUploadAgainThatItsFailedDiskHad) {
  start_cluster({.blob_drives = std::vector<DriveOptions>(1)});
  cluster_->crash_server(2);
  CheckedService& service = wait_for_service();
  ASSERT_OK_AND_ASSIGN(const Upload upload, get_simulator().run_task(service.get_leadership().upload_blob(
                                                Buffer(std::string(100, 'u')), false)));
  get_drive(1, 0).replace_device();
  get_simulator().run_for(5s);
  proto::Command command;
  *command.add_added_blobs() = upload.blob;
  const LogIndex index = service.propose_command(command);
  ASSERT_TRUE(get_simulator().run_until([&] { return cluster_->get_status(0)->commit_index() >= index; }, 5s));
  EXPECT_EQ(list_files(1, 0).size(), kBlobCount + 1);
}

TEST_F(BlobDiskTest, BlobsLeaveTheDataDirectoryWithoutLossAtAnyPowerLoss) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    blobs_.clear();
    start_cluster({.seed = seed, .server_count = 1, .group_size = 1});
    cluster_->get_server(0).drives.add_blob_drive();
    cluster_->get_server(0).drives.add_blob_drive();
    const auto count_old_files = [&] { return cluster_->get_server(0).drive.list_paths("replicas/0/blobs/").size(); };
    for (int round = 0; round < 5; ++round) {
      restart_server(0);
      const size_t file_count = count_old_files();
      get_simulator().run_until([&] { return count_old_files() < file_count; }, 5s);
    }
    get_simulator().run_for(5s);
    EXPECT_EQ(count_old_files(), 0);
    EXPECT_EQ(count_readable_blobs(0), kBlobCount);
    expect_convergence();
  }
}

TEST_F(BlobDiskTest, ServerWithAnEmptyDataDirectoryKeepsItsBlobs) {
  start_cluster();
  const uint64_t fetch_count = count_fetches();
  cluster_->crash_server(1);
  cluster_->get_server(1).drive.wipe();
  cluster_->start_server(1);
  expect_convergence();
  EXPECT_EQ(count_fetches(), fetch_count);
}

TEST_F(BlobDiskTest, ReturnedDiskLosesTheBlobsOfARemovedReplica) {
  const ExpectedEvents events{"replication.orphaned_blobs_removed"};
  start_cluster({.server_count = 4, .group_count = 2, .blob_drives = std::vector<DriveOptions>(3)});
  get_drive(2, 1).get_options().is_mounted = false;
  cluster_->move_group(0, {0, 1, 3});
  ASSERT_TRUE(get_simulator().run_until([&] { return list_files(2, 0).empty(); }, 30s));
  get_drive(2, 1).get_options().is_mounted = true;
  expect_convergence();
}

TEST_F(BlobDiskTest, SnapshotAccessesNoBlobThatTheReplicaHas) {
  const ExpectedEvents events{"replication.snapshot_installed"};
  start_cluster({.blob_drives = std::vector<DriveOptions>(1)});
  add_blobs(900);
  expect_convergence();
  cluster_->get_network().isolate(cluster_->get_server(2).process);
  get_simulator().run_for(10s);
  for (int index = 0; index < 200; ++index) {
    get_simulator().run_task(wait_for_service().write_row(fmt::format("row{}", index), std::string(500, 'v')));
  }
  const uint64_t operation_count = get_drive(2, 0).get_device_operation_count();
  const LogIndex index = cluster_->get_status(0)->applied_index();
  cluster_->get_network().heal_all();
  ASSERT_TRUE(get_simulator().run_until([&] { return cluster_->get_status(2)->applied_index() >= index; }, 30s));
  EXPECT_LT(get_drive(2, 0).get_device_operation_count() - operation_count, 100);
}

}  // namespace
}  // namespace hlfs
