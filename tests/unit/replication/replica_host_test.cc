#include <gmock/gmock.h>

#include "common/checksum.h"
#include "common/event_counter.h"
#include "replica_cluster.h"
#include "storage/blob_store.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

uint64_t get_event_count(const std::string& name) { return get_event_counts().at("replication." + name); }

class ReplicaHostTest : public testing::Test {
 protected:
  void start_cluster(const ReplicaClusterOptions& options = {}) {
    cluster_.emplace(options);
    ASSERT_EQ(cluster_->wait_for_convergence(), "");
  }
  Simulator& get_simulator() { return cluster_->get_simulator(); }
  SimulatedDrive& get_drive(uint32_t server) { return cluster_->get_server(server).drive; }

  CheckedService& wait_for_service(uint32_t shard = 0) {
    HLFS_CHECK(get_simulator().run_until([&] { return cluster_->find_leader(shard).has_value(); }, 10s), "{}",
               cluster_->describe_group(shard));
    return *cluster_->find_service(*cluster_->find_leader(shard), shard);
  }
  void write_rows(int count, uint32_t shard = 0) {
    CheckedService& service = wait_for_service(shard);
    for (int index = 0; index < count; ++index) {
      get_simulator().run_task(service.write_row(fmt::format("row{}", index), std::string(500, 'v')));
    }
  }
  Result<proto::BlobReference> add_blob(size_t size = 5000) {
    return get_simulator().run_task(wait_for_service().add_blob(size));
  }
  void delete_blob(const proto::BlobReference& blob) {
    get_simulator().run_task(wait_for_service().delete_blob(blob.id()));
  }
  void fill_drive(uint32_t server) {
    get_drive(server).get_options().capacity_bytes = get_drive(server).get_used_bytes() * 109 / 100;
  }

  std::optional<ReplicaCluster> cluster_;
};

TEST_F(ReplicaHostTest, NewGroupServesBeforeFirstElectionTimeout) {
  cluster_.emplace(ReplicaClusterOptions{});
  ASSERT_TRUE(
      get_simulator().run_until([&] { return cluster_->find_leader() == 0; }, RaftOptions().heartbeat_interval));
  const Result<LeaderService*> service = cluster_->get_server(1).host->find_service(ShardId{0});
  EXPECT_ERROR(service, ErrorCode::kNotLeader);
}

TEST_F(ReplicaHostTest, ShardServesWithinTwoSecondsOfLeaderFailureAndLeadershipReturns) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    start_cluster({.seed = seed});
    write_rows(3);
    cluster_->crash_server(0, CrashMode::kPowerLoss);
    ASSERT_TRUE(get_simulator().run_until([&] { return cluster_->find_leader().has_value(); }, 2s));
    write_rows(3);
    const uint32_t leader = *cluster_->find_leader();
    EXPECT_EQ(cluster_->get_server(3 - leader).host->find_service(ShardId{0}).error().redirect->target, leader);
    cluster_->start_server(0);
    EXPECT_EQ(cluster_->wait_for_convergence(), "");
  }
}

TEST_F(ReplicaHostTest, StatusNamesUnansweredVoterAndOverrideEndsWait) {
  start_cluster();
  write_rows(3);
  for (const uint32_t id : {0, 1, 2}) cluster_->crash_server(id, CrashMode::kPowerLoss);
  for (const uint32_t id : {0, 1}) cluster_->start_server(id);
  get_simulator().run_for(10s);
  EXPECT_FALSE(cluster_->find_leader());
  EXPECT_THAT(cluster_->get_status(0)->unanswered_voters(), ElementsAre(2));
  EXPECT_THAT(cluster_->get_status(0)->blocked_reason(), HasSubstr("server 2"));
  for (const uint32_t id : {0, 1})
    ASSERT_TRUE(cluster_->get_server(id).host->force_recovery(ShardId{0}, {ServerId{2}}));
  EXPECT_EQ(read_chain_head(wait_for_service().get_leadership().get_rows()).count, 3);
}

TEST_F(ReplicaHostTest, ReplicaThatContradictsForcedRecoveryIsRebuilt) {
  start_cluster();
  const auto old_image = get_drive(1).save_image();
  cluster_->crash_server(2);
  write_rows(3);
  ASSERT_OK(add_blob());
  get_simulator().run_for(5s);
  cluster_->crash_server(0);
  cluster_->crash_server(1);
  get_drive(1).restore_image(*old_image);
  cluster_->get_history().forget_after(0);
  for (const uint32_t id : {1, 2}) cluster_->start_server(id);
  get_simulator().run_for(1s);
  for (const uint32_t id : {1, 2})
    ASSERT_TRUE(cluster_->get_server(id).host->force_recovery(ShardId{0}, {ServerId{0}}));
  wait_for_service();
  const uint64_t discard_count = get_event_count("diverged_replica_discarded");
  cluster_->start_server(0);
  ASSERT_TRUE(
      get_simulator().run_until([&] { return get_event_count("diverged_replica_discarded") > discard_count; }, 5s));
  cluster_->get_history().forget_after(0);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(ReplicaHostTest, DeferredEntriesShareMessagesOfNextImmediateEntry) {
  ReplicaClusterOptions options;
  options.replication.raft = {.heartbeat_interval = 5s, .lease_duration = 60s};
  start_cluster(options);
  CheckedService& service = wait_for_service();
  const uint64_t message_count = cluster_->get_network().get_message_count();
  for (int count = 0; count < 3; ++count) {
    service.propose_command({}, Urgency::kDeferred);
    get_simulator().run_for(1ms);
  }
  write_rows(1);
  get_simulator().run_for(100ms);
  EXPECT_EQ(cluster_->get_network().get_message_count() - message_count, 4);
}

TEST_F(ReplicaHostTest, IdleGroupDoesNotPinLog) {
  start_cluster({.group_count = 2});
  write_rows(1, 1);
  write_rows(5000, 0);
  get_simulator().run_for(2s);
  // The 5,000 syncs have written 20 MB.
  EXPECT_LT(get_drive(0).list_paths("log/").size(), 16);
  for (const uint32_t id : {0, 1, 2}) cluster_->crash_server(id, CrashMode::kPowerLoss);
  for (const uint32_t id : {0, 1, 2}) cluster_->start_server(id);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(ReplicaHostTest, SnapshotFinishesUnderContinuousWrites) {
  start_cluster();
  write_rows(2000);
  ASSERT_OK(add_blob());
  cluster_->crash_server(2);
  get_drive(2).wipe();
  cluster_->start_server(2);
  const uint64_t snapshot_count = get_event_count("snapshot_installed");
  // The writes during the transfer exceed maximum_retained_log_bytes many times.
  write_rows(3000);
  EXPECT_EQ(get_event_count("snapshot_installed"), snapshot_count + 1);
  EXPECT_TRUE(cluster_->get_status(0)->followers(1).is_caught_up());
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

class RemovedBlobTest : public ReplicaHostTest {
 protected:
  // Adds and deletes a blob while server 2 is down, and waits for the removal of its files.
  void SetUp() override {
    start_cluster();
    get_simulator().run_for(1s);
    cluster_->crash_server(2);
    ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, add_blob());
    delete_blob(blob);
    const uint64_t flush_count = get_event_count("checkpoint_written");
    ASSERT_TRUE(get_simulator().run_until(
        [&] { return cluster_->count_blob_files(0) + cluster_->count_blob_files(1) == 0; }, 4s));
    ASSERT_GE(get_event_count("checkpoint_written"), flush_count + 2);
  }
};

TEST_F(RemovedBlobTest, LaggingFollowerCatchesUpAfterARestartOfItsPeers) {
  for (const uint32_t id : {0, 1}) cluster_->crash_server(id);
  for (const uint32_t id : {0, 1, 2}) cluster_->start_server(id);
  const uint64_t snapshot_count = get_event_count("snapshot_installed");
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_EQ(get_event_count("snapshot_installed"), snapshot_count + 1);
}

TEST_F(RemovedBlobTest, LaggingFollowerPassesItsEntry) {
  cluster_->start_server(2);
  const uint64_t waiver_count = get_event_count("deleted_blob_waived");
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_EQ(get_event_count("deleted_blob_waived"), waiver_count + 1);
}

TEST_F(ReplicaHostTest, UploadIsKeptWhileRegisteredAndDeletedAfterwards) {
  start_cluster();
  ASSERT_OK_AND_ASSIGN(Upload upload, get_simulator().run_task(wait_for_service().get_leadership().upload_blob(
                                          Buffer("content"), /*is_move=*/false)));
  ASSERT_OK(add_blob());
  cluster_->crash_server(2);
  cluster_->start_server(2);
  get_simulator().run_for(30s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_EQ(cluster_->count_blob_files(id), 2);
  upload.registration = {};
  get_simulator().run_for(2s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_EQ(cluster_->count_blob_files(id), 1);
}

TEST_F(ReplicaHostTest, ReadRepairsCorruptCopyAndReportsDeletedBlob) {
  start_cluster();
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, add_blob());
  ASSERT_EQ(cluster_->wait_for_convergence(), "");
  const uint64_t repair_count = get_event_count("blob_repaired");
  get_drive(1).corrupt_file(get_drive(1).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes + 100);
  ReplicaHost& host = *cluster_->get_server(1).host;
  ASSERT_OK_AND_ASSIGN(const Buffer content, get_simulator().run_task(host.read_blob(ShardId{0}, blob, 99, 3)));
  EXPECT_EQ(content.get_view(), "bbb");
  EXPECT_EQ(get_event_count("blob_repaired"), repair_count + 1);
  delete_blob(blob);
  ASSERT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_ERROR(get_simulator().run_task(host.read_blob(ShardId{0}, blob, 0, 1)), ErrorCode::kNotFound);
}

TEST_F(ReplicaHostTest, ExportRepairsCorruptCopy) {
  start_cluster();
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, add_blob());
  const uint64_t repair_count = get_event_count("blob_repaired");
  get_drive(0).corrupt_file(get_drive(0).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes + 100);
  ASSERT_OK_AND_ASSIGN(const Buffer content,
                       get_simulator().run_task(wait_for_service().get_leadership().export_blob(blob)));
  EXPECT_EQ(compute_crc32c(content.get_view()), blob.checksum());
  EXPECT_EQ(get_event_count("blob_repaired"), repair_count + 1);
}

class BlobRemovalTest : public ReplicaHostTest {
 protected:
  // Deletes one blob, whose files still exist on return.
  void SetUp() override {
    ReplicaClusterOptions options;
    options.replication.removal_idle_duration = 1s;
    options.replication.maximum_removal_delay = 10s;
    options.replication.flush_interval = 500ms;  // The delays begin with the flush of the deletion.
    start_cluster(options);
    ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, add_blob());
    delete_blob(blob);
    upload_blobs_for(2s);
    for (const uint32_t id : {0, 1, 2}) ASSERT_TRUE(has_deleted_file(id));
  }
  void upload_blobs_for(Duration duration) {
    for (const Instant end_time = get_simulator().get_time() + duration; get_simulator().get_time() < end_time;) {
      ASSERT_OK(add_blob());
      ++live_blob_count_;
      get_simulator().run_for(200ms);
    }
  }
  bool has_deleted_file(uint32_t server) { return cluster_->count_blob_files(server) > live_blob_count_; }

  size_t live_blob_count_ = 0;
};

TEST_F(BlobRemovalTest, RemovesFileOnceTheDiskIsIdle) {
  get_simulator().run_for(2s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_FALSE(has_deleted_file(id));
}

TEST_F(BlobRemovalTest, RemovesFileOnABusyDiskAfterTheMaximumDelay) {
  upload_blobs_for(9s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_FALSE(has_deleted_file(id));
}

TEST_F(BlobRemovalTest, RemovesFileOnABusyDiskIfSpaceIsShort) {
  get_drive(1).get_options().capacity_bytes = 32 << 20;
  upload_blobs_for(1s);
  EXPECT_FALSE(has_deleted_file(1));
  EXPECT_TRUE(has_deleted_file(2));
}

TEST_F(BlobRemovalTest, RemovesFileAfterARestart) {
  for (const uint32_t id : {0, 1, 2}) cluster_->crash_server(id);
  for (const uint32_t id : {0, 1, 2}) cluster_->start_server(id);
  ASSERT_EQ(cluster_->wait_for_convergence(), "");
  get_simulator().run_for(2s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_EQ(cluster_->count_blob_files(id), live_blob_count_);
}

TEST_F(ReplicaHostTest, ScrubRepairsCorruptAndMissingBlobs) {
  start_cluster();
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, add_blob());
  get_drive(1).corrupt_file(get_drive(1).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  ASSERT_OK(get_simulator().run_task(cluster_->get_server(2).host->find_blobs(ShardId{0})->remove_blob(blob.id())));
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(ReplicaHostTest, ScrubContinuesAcrossRestartsAndThenStartsAgain) {
  constexpr int kBlobCount = 40;
  ReplicaClusterOptions options;
  options.replication.scrub_interval = 24h;
  options.replication.scrub_cursor_interval = 2s;
  options.replication.minimum_scrub_bytes_per_second = 512 << 10;  // One small blob per second.
  start_cluster(options);
  for (int index = 0; index < kBlobCount; ++index) ASSERT_OK(add_blob());
  ASSERT_EQ(cluster_->wait_for_convergence(), "");
  const std::vector<std::string> paths = get_drive(1).list_paths("replicas/0/blobs/");
  for (const std::string& path : {paths.back(), paths.front()}) {
    cluster_->crash_server(1);
    get_drive(1).corrupt_file(path, kDiskBlockBytes);
    const uint64_t repair_count = get_event_count("blob_repaired");
    for (int start_count = 0; start_count < 10 && get_event_count("blob_repaired") == repair_count; ++start_count) {
      cluster_->start_server(1);
      get_simulator().run_for(kBlobCount * 1s / 2);
      cluster_->crash_server(1);
    }
    EXPECT_EQ(get_event_count("blob_repaired"), repair_count + 1) << path;
    cluster_->start_server(1);
  }
}

TEST_F(ReplicaHostTest, DamagedBlobCountSurvivesRestartAndEndsWithBlob) {
  ReplicaClusterOptions options{.server_count = 1, .group_size = 1};
  options.replication.scrub_cursor_interval = 1min;
  start_cluster(options);
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference blob, add_blob());
  get_drive(0).corrupt_file(get_drive(0).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  get_simulator().run_for(15s);
  ASSERT_EQ(cluster_->get_status(0)->damaged_blob_count(), 1);
  cluster_->crash_server(0, CrashMode::kPowerLoss);
  cluster_->start_server(0);
  wait_for_service();
  EXPECT_EQ(cluster_->get_status(0)->damaged_blob_count(), 1);
  delete_blob(blob);
  get_simulator().run_for(15s);
  EXPECT_EQ(cluster_->get_status(0)->damaged_blob_count(), 0);
}

TEST_F(ReplicaHostTest, NewMemberGetsBlobThatIsCorruptOnLeader) {
  ReplicaClusterOptions options{.group_size = 2};
  options.replication.scrub_start_delay = 24h;
  start_cluster(options);
  ASSERT_OK(add_blob());
  get_drive(0).corrupt_file(get_drive(0).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  cluster_->move_group(0, {0, 2});
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(ReplicaHostTest, CommittedEntryHasItsBlobAlthoughEveryUploadedFileWasLost) {
  start_cluster();
  CheckedService& service = wait_for_service();
  ASSERT_OK_AND_ASSIGN(Upload upload, get_simulator().run_task(
                                          service.get_leadership().upload_blob(Buffer("content"), /*is_move=*/false)));
  for (const uint32_t id : {1, 2}) {
    ASSERT_OK(
        get_simulator().run_task(cluster_->get_server(id).host->find_blobs(ShardId{0})->remove_blob(upload.blob.id())));
    cluster_->crash_server(id);
    cluster_->start_server(id);
    get_simulator().run_for(2s);
  }
  get_drive(0).corrupt_file(get_drive(0).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  proto::Command command;
  *command.add_added_blobs() = upload.blob;
  const LogIndex index = service.propose_command(command);
  upload.registration = {};
  get_simulator().run_task(service.get_leadership().wait_until_applied(index));
  ASSERT_OK_AND_ASSIGN(const Buffer content,
                       get_simulator().run_task(service.get_leadership().read_blob(upload.blob, 0, 7)));
  EXPECT_EQ(content.get_view(), "content");
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

// Server 2 misses the upload, so it has the fewest copies that a proposal may have.
TEST_F(ReplicaHostTest, EntryNeverCommitsWithoutItsBlobAfterOneLostCopyAndLeaderCrash) {
  int commit_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed});
    cluster_->crash_server(2);
    CheckedService& service = wait_for_service();
    ASSERT_OK_AND_ASSIGN(Upload upload, get_simulator().run_task(service.get_leadership().upload_blob(
                                            Buffer("content"), /*is_move=*/false)));
    const uint32_t damaged_server = seed % 2;
    get_drive(damaged_server)
        .corrupt_file(get_drive(damaged_server).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
    cluster_->start_server(2);
    get_simulator().run_for(500ms);
    proto::Command command;
    *command.add_added_blobs() = upload.blob;
    service.propose_command(command);
    upload.registration = {};
    get_simulator().run_for(seed / 4 * seed / 4 * 2us);
    cluster_->crash_server(0, CrashMode::kPowerLoss);
    if (seed % 4 == 2) get_drive(0).wipe();
    get_simulator().run_for(seed % 3 * 1s);
    cluster_->start_server(0);
    EXPECT_EQ(cluster_->wait_for_convergence(), "");
    commit_count += std::ssize(list_blob_rows(wait_for_service().get_leadership().get_rows()));
  }
  EXPECT_GT(commit_count, 0);
}

TEST_F(ReplicaHostTest, VoterIsNotRemovedWhileRegisteredUploadNeedsIt) {
  start_cluster({.server_count = 4});
  cluster_->crash_server(2);
  get_simulator().run_for(2s);
  CheckedService& service = wait_for_service();
  ASSERT_OK_AND_ASSIGN(Upload upload, get_simulator().run_task(
                                          service.get_leadership().upload_blob(Buffer("content"), /*is_move=*/false)));
  cluster_->start_server(2);
  cluster_->move_group(0, {0, 2, 3});
  get_simulator().run_for(5s);
  EXPECT_THAT(cluster_->get_status(0)->voters(), ElementsAre(0, 1, 2, 3));
  get_drive(0).corrupt_file(get_drive(0).list_paths("replicas/0/blobs/").at(0), kDiskBlockBytes);
  proto::Command command;
  *command.add_added_blobs() = upload.blob;
  service.propose_command(command);
  upload.registration = {};
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(ReplicaHostTest, FullFollowerDoesNotStopGroupAndFullGroupStillDeletes) {
  start_cluster();
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference large_blob, add_blob(kMaximumBlobBytes));
  ASSERT_EQ(cluster_->wait_for_convergence(), "");
  fill_drive(2);
  ASSERT_OK(add_blob());
  get_simulator().run_for(3s);
  EXPECT_FALSE(wait_for_service().get_leadership().is_full());
  EXPECT_THAT(cluster_->get_status(2)->blocked_reason(), HasSubstr("no space"));
  fill_drive(1);
  get_simulator().run_for(1s);
  EXPECT_TRUE(wait_for_service().get_leadership().is_full());
  EXPECT_ERROR(add_blob(), ErrorCode::kNoSpace);
  delete_blob(large_blob);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_OK(add_blob());
}

TEST_F(ReplicaHostTest, FullFollowerBesideAPausedOneIsNoLackOfSpace) {
  start_cluster();
  ASSERT_OK(add_blob());
  fill_drive(2);
  cluster_->get_server(1).process.pause();
  get_simulator().run_for(2s);
  EXPECT_ERROR(add_blob(), ErrorCode::kUnreachable);
}

TEST_F(ReplicaHostTest, FullFollowersThatLackDifferentBlobsStillCommit) {
  start_cluster();
  ASSERT_OK(add_blob(kMaximumBlobBytes));
  CheckedService& service = wait_for_service();
  proto::Command command;
  std::vector<Upload> uploads;
  for (const uint32_t full_server : {1, 2}) {
    get_drive(1).get_options() = {};
    fill_drive(full_server);
    ASSERT_OK_AND_ASSIGN(uploads.emplace_back(), get_simulator().run_task(service.get_leadership().upload_blob(
                                                     Buffer("content"), /*is_move=*/false)));
    *command.add_added_blobs() = uploads.back().blob;
  }
  fill_drive(1);
  get_simulator().run_task(service.get_leadership().wait_until_applied(service.propose_command(command)), 10s);
  EXPECT_EQ(list_blob_rows(service.get_leadership().get_rows()).size(), 3);
}

TEST_F(ReplicaHostTest, FullLeaderTransfersLeadershipAndReportsNoLackOfSpace) {
  start_cluster();
  ASSERT_OK_AND_ASSIGN(const proto::BlobReference large_blob, add_blob(kMaximumBlobBytes));
  fill_drive(0);
  EXPECT_ERROR(add_blob(), ErrorCode::kUnreachable);
  for (int index = 0; index < 20; ++index) {
    get_simulator().run_for(500ms);
    EXPECT_NE(cluster_->find_leader(), 0);
    ASSERT_OK(add_blob());
  }
  delete_blob(large_blob);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(ReplicaHostTest, FollowerWithSlowStoreHoldsBoundedLog) {
  ReplicaClusterOptions options;
  options.replication.raft.maximum_inflight_bytes = 16 << 10;
  options.replication.maximum_retained_log_bytes = 64 << 20;
  options.replication.log.minimum_segment_bytes = options.replication.log.maximum_segment_bytes = 64 << 20;
  start_cluster(options);
  get_drive(2).get_options().job_latency = 20s;
  write_rows(3000);
  const proto::ReplicaStatus status = *cluster_->get_status(2);
  EXPECT_LT(status.last_index() - status.applied_index(), 300);
  get_drive(2).get_options() = {};
  EXPECT_EQ(cluster_->wait_for_convergence(10min), "");
}

TEST_F(ReplicaHostTest, FailedLogWriteStopsServer) {
  start_cluster();
  get_drive(1).get_options().error_probability = 1;
  write_rows(3);
  ASSERT_TRUE(get_simulator().run_until([&] { return !cluster_->get_server(1).is_running(); }, 1s));
  EXPECT_EQ(cluster_->get_server(1).fatal_error->code, ErrorCode::kIoError);
}

TEST_F(ReplicaHostTest, SoleReplicaKeepsItsCorruptFiles) {
  start_cluster({.server_count = 1, .group_size = 1});
  write_rows(3);
  get_simulator().run_for(1s);
  cluster_->crash_server(0);
  const auto image = get_drive(0).save_image();
  get_drive(0).corrupt_file("replicas/0/rows/current", 20);
  cluster_->start_server(0);
  get_simulator().run_for(3s);
  EXPECT_THAT(cluster_->get_status(0)->blocked_reason(), HasSubstr("cannot open the replica"));

  cluster_->crash_server(0);
  get_drive(0).restore_image(*image);
  for (const std::string& path : get_drive(0).list_paths("log/")) get_drive(0).corrupt_file(path, 20);
  cluster_->start_server(0);
  get_simulator().run_for(3s);
  ASSERT_TRUE(cluster_->get_server(0).fatal_error);
  EXPECT_THAT(cluster_->get_server(0).fatal_error->message, HasSubstr("no other voter"));
}

}  // namespace
}  // namespace hlfs
