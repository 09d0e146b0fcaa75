// No server deletes an intact copy of a blob before three others exist, whatever happens during a move.
#include <gmock/gmock.h>

#include "cluster_map/map_queries.h"
#include "history/workload/operations.h"
#include "replication/blob_rows.h"
#include "simulation/deletion_checker.h"
#include "storage/blob_store.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::Contains;
using testing::Field;

constexpr size_t kFileCount = 40;
constexpr uint64_t kFileBytes = 30'000;

// All files are in a narrow directory on shard 0.
class BlobCopiesTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_OK(checker_->get_status()); }

  void create_cluster(size_t server_count, Duration replacement_timeout = 1h, uint64_t seed = 1) {
    SimulatedClusterOptions options{.seed = seed, .server_count = server_count, .creates_wide_directories = false};
    options.server.cluster.replacement_timeout = replacement_timeout;
    options.server.shard.widening_entry_count = 1000;
    options.server.replication.scrub_start_delay = 24h;
    options.client.content_cache_bytes = 1;
    cluster_.emplace(options);
    checker_.emplace(*cluster_);
    client_ = &cluster_->add_client();
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_until_healthy(1min)));
    const proto::ShardRecord shard = fetch_shard();
    holders_.assign(shard.members().begin(), shard.members().end());
    metadata_members_.assign(shard.metadata_members().begin(), shard.metadata_members().end());
    for (int index = 0; directory_id_ == kRootId; ++index) {
      const auto directory =
          cluster_->execute(*client_, history::make_create_directory({kRootId, std::to_string(index)}));
      const EntryName name{history::get_file_id(directory.value()), "probe"};
      ASSERT_OK(cluster_->execute(*client_, history::make_create(name, kFileBytes)));
      if (!list_files(holders_[0]).empty()) directory_id_ = history::get_file_id(*directory);
      ASSERT_OK(cluster_->execute(*client_, history::make_unlink(name)));
    }
    ASSERT_OK(cluster_->check_convergence());
  }

  proto::ShardRecord fetch_shard() { return cluster_->fetch_map().value()->shards(0); }
  std::vector<Problem> fetch_problems() { return cluster_->run_task(cluster_->get_admin().get_status())->problems; }
  SimulatedDrive& get_drive(size_t index) { return cluster_->get_server(index).get_drive(); }
  std::vector<std::string> list_files(size_t index) { return get_drive(index).list_paths("replicas/0/blobs/"); }
  void run_for(Duration duration) { cluster_->get_simulator().run_for(duration); }

  void create_files() {
    for (size_t count = 0; count < kFileCount; ++count, ++file_count_) {
      ASSERT_OK(cluster_->execute(
          *client_, history::make_create({directory_id_, std::to_string(file_count_)}, kFileBytes, file_count_)));
    }
    run_for(2s);
    ASSERT_EQ(list_files(holders_[0]).size(), file_count_);
  }

  void remove_servers(const std::vector<uint32_t>& indexes) {
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().remove_servers({indexes.begin(), indexes.end()})));
  }

  void restart_server(size_t index, Duration downtime) {
    cluster_->get_server(index).crash();
    run_for(downtime);
    cluster_->get_server(index).start();
    run_for(2s);
  }

  void empty_server(size_t index) {
    checker_->record_damage(index);
    cluster_->get_server(index).crash(CrashMode::kPowerLoss);
    get_drive(index).wipe();
    cluster_->get_server(index).start();
  }

  // Leaves the reserve, of which a full holder uses a quarter.
  void fill_drive(size_t index) {
    get_drive(index).get_options().capacity_bytes = get_drive(index).get_used_bytes() * 11 / 10;
  }

  // The files exceed the reserve of the full server. Its leadership, if any, ends with the first upload.
  void check_writes_beside_two_excluded_voters(uint32_t full_index) {
    for (const uint32_t index : {holders_[2], metadata_members_[0]}) cluster_->get_server(index).crash();
    run_for(10s);
    fill_drive(full_index);
    for (; file_count_ < kFileCount; ++file_count_) {
      const Instant start_time = cluster_->get_simulator().get_time();
      ASSERT_OK(cluster_->execute(
          *client_, history::make_create({directory_id_, std::to_string(file_count_)}, 1 << 20, file_count_)));
      if (file_count_ > 0) EXPECT_LT(to_seconds(cluster_->get_simulator().get_time() - start_time), 0.5);
    }
    EXPECT_LT(list_files(full_index).size(), kFileCount);
    check_final_state();
  }

  // Requires three intact copies of each blob, once the faults have healed.
  void check_final_state() {
    ASSERT_OK(cluster_->check_final_state());
    ASSERT_EQ(list_files(holders_[0]).size(), file_count_);
    for (const std::string& path : list_files(holders_[0])) EXPECT_EQ(checker_->list_copies(path).size(), 3) << path;
  }

  std::optional<SimulatedCluster> cluster_;
  std::optional<DeletionChecker> checker_;
  SimulatedClient* client_ = nullptr;
  std::vector<uint32_t> holders_;
  std::vector<uint32_t> metadata_members_;
  FileId directory_id_ = kRootId;
  size_t file_count_ = 0;
};

TEST_F(BlobCopiesTest, RemovedHoldersThatRestartKeepTheirCopiesUntilTheSuccessorsHaveThem) {
  create_cluster(5);
  create_files();
  for (const uint32_t index : metadata_members_) get_drive(index).get_options().background_latency = 20s;
  remove_servers({holders_[1], holders_[2]});
  run_for(1s);
  for (const size_t index : {1, 2}) restart_server(holders_[index], 1s);
  run_for(3s);
  for (const size_t index : {1, 2}) EXPECT_EQ(list_files(holders_[index]).size(), kFileCount);
  empty_server(holders_[0]);
  check_final_state();
}

TEST_F(BlobCopiesTest, LeavingSubstitutesThatRestartKeepTheCopiesOfFullHolders) {
  create_cluster(5);
  for (const size_t index : {1, 2}) fill_drive(holders_[index]);
  run_for(1s);
  create_files();
  proto::ChangeClusterRequest request;
  request.set_voter_count(3);
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(request)));
  run_for(15s);
  for (const uint32_t index : metadata_members_) restart_server(index, 3s);
  run_for(10s);
  for (const std::string& path : list_files(holders_[0])) EXPECT_GE(checker_->list_copies(path).size(), 3) << path;
  EXPECT_THAT(fetch_problems(), Contains(Field(&Problem::code, "REBUILD_BLOCKED")));
  empty_server(holders_[0]);
  check_final_state();
}

// With some seeds, a full holder has no space for its log either, and waits for a snapshot.
class FullHolderCopiesTest : public BlobCopiesTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, FullHolderCopiesTest, testing::Range(1, 16));

TEST_P(FullHolderCopiesTest, LostSubstituteCopiesAreReplacedWhileTheHoldersAreFull) {
  create_cluster(5, /*replacement_timeout=*/1h, /*seed=*/GetParam());
  for (const size_t index : {1, 2}) fill_drive(holders_[index]);
  run_for(1s);
  create_files();
  run_for(30s);
  const auto knows_all_blobs = [this](size_t index) {
    const ReplicaHost& host = *cluster_->get_server(holders_[index]).find_server()->find_replica_host();
    const auto status = host.get_status(ShardId{0});
    return status->applied_index() == status->commit_index() || status->missing_blob_count() == kFileCount;
  };
  if (!knows_all_blobs(1) && !knows_all_blobs(2)) GTEST_SKIP() << "known issue: lost-substitute-copy-is-not-replaced";
  const ExpectedEvents events{"replication.substitute_copies_fetched"};
  for (const uint32_t index : metadata_members_) {
    empty_server(index);
    run_for(30s);
    for (const std::string& path : list_files(holders_[0])) EXPECT_GE(checker_->list_copies(path).size(), 3) << path;
  }
  empty_server(holders_[0]);
  ASSERT_OK(cluster_->check_convergence());
  run_for(1min);  // The longest delay before a substitute asks the holders again.
  check_final_state();
}

TEST_F(BlobCopiesTest, BlobThatOnlyAFailedServerMayHaveBlocksOnlyTheEndOfTheMove) {
  create_cluster(6, /*replacement_timeout=*/5s);
  create_files();
  const ReplicaHost& host = *cluster_->get_server(holders_[0]).find_server()->find_replica_host();
  proto::BlobId id;
  host.find_rows(ShardId{0})->scan(kBlobRowsBegin, kBlobRowsEnd, [&](std::string_view /*key*/, std::string_view value) {
    id = decode_blob_row(value)->id();
    return false;
  });
  for (const size_t index : {0, 1}) {
    ReplicaHost& holder = *cluster_->get_server(holders_[index]).find_server()->find_replica_host();
    checker_.reset();
    ASSERT_OK(cluster_->run_task(holder.find_blobs(ShardId{0})->remove_blob(id)));
    checker_.emplace(*cluster_);
  }
  // Their sweeps find the files missing.
  for (const uint32_t index : holders_) cluster_->get_server(index).crash();
  for (const size_t index : {0, 1}) cluster_->get_server(holders_[index]).start();
  run_for(1min);
  EXPECT_EQ(list_files(fetch_shard().members(2)).size(), kFileCount - 1);
  EXPECT_THAT(fetch_problems(), Contains(Field(&Problem::cause, testing::HasSubstr("may have its missing blobs"))));
  cluster_->get_server(holders_[2]).start();
  run_for(30s);
  EXPECT_OK(cluster_->check_final_state());
}

TEST_F(BlobCopiesTest, LeavingHolderKeepsOnlyTheBlobsThatAFullHolderLacks) {
  create_cluster(4);
  create_files();
  fill_drive(holders_[1]);
  run_for(1s);
  create_files();
  remove_servers({holders_[2]});
  run_for(1min);
  const size_t missing_count = 2 * kFileCount - list_files(holders_[1]).size();
  ASSERT_GT(missing_count, 0);
  EXPECT_EQ(list_files(holders_[2]).size(), missing_count);
  EXPECT_THAT(fetch_problems(), Contains(Field(&Problem::code, "REBUILD_BLOCKED")));
  check_final_state();
}

TEST_F(BlobCopiesTest, FullMemberThatLeavesBesideAFullHolderFailsNoWrite) {
  create_cluster(4);
  fill_drive(holders_[1]);
  run_for(1s);
  create_files();
  fill_drive(holders_[2]);
  remove_servers({holders_[2]});
  run_for(1min);
  ASSERT_THAT(fetch_shard().leaving_members(), Contains(holders_[2]));
  create_files();
  check_final_state();
}

TEST_F(BlobCopiesTest, FullLeaderBesideTwoExcludedVotersFailsNoWrite) {
  create_cluster(5);
  check_writes_beside_two_excluded_voters(holders_[0]);
}

TEST_F(BlobCopiesTest, FullHolderBesideTwoExcludedVotersFailsNoWrite) {
  create_cluster(5);
  check_writes_beside_two_excluded_voters(holders_[1]);
}

TEST_F(BlobCopiesTest, FullMetadataMemberBesideTwoExcludedVotersFailsNoWrite) {
  create_cluster(5);
  check_writes_beside_two_excluded_voters(metadata_members_[1]);
}

TEST_F(BlobCopiesTest, FormerMemberDeletesUnreferencedBlobsWhileAHolderIsDown) {
  create_cluster(7, /*replacement_timeout=*/20s);
  create_files();
  cluster_->get_server(holders_[2]).crash();
  run_for(1min);
  ASSERT_FALSE(fetch_shard().is_moving());
  for (size_t index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_->execute(*client_, history::make_unlink({directory_id_, std::to_string(index)})));
  run_for(10s);
  cluster_->get_server(holders_[1]).crash();
  cluster_->get_server(holders_[2]).start();
  run_for(10s);
  EXPECT_THAT(list_files(holders_[2]), testing::IsEmpty());
}

TEST_F(BlobCopiesTest, StatusCountsTheFormerHoldersDuringAChangeOfRoles) {
  create_cluster(5);
  create_files();
  for (const uint32_t index : metadata_members_) get_drive(index).get_options().background_latency = 20s;
  for (const size_t index : {0, 3, 4}) {
    proto::ChangeClusterRequest request;
    request.mutable_server_change()->set_server_id(index == 0 ? holders_[0] : metadata_members_[index - 3]);
    request.mutable_server_change()->set_weight(100);
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(request)));
  }
  run_for(3s);
  ASSERT_THAT(fetch_shard().metadata_members(), testing::UnorderedElementsAre(holders_[1], holders_[2]));
  EXPECT_THAT(fetch_problems(), testing::Not(Contains(Field(&Problem::code, "LAST_BLOB_COPY"))));
  cluster_->get_server(holders_[0]).crash();
  run_for(3s);
  EXPECT_THAT(fetch_problems(), testing::Not(Contains(Field(&Problem::code, "CONTENT_UNAVAILABLE"))));
}

TEST_F(BlobCopiesTest, PromotedMemberThatFillsUpIsReplaced) {
  create_cluster(7);
  create_files();
  for (size_t index = 0; index < 7; ++index) get_drive(index).get_options().background_latency = 3s;
  const auto is_promoted = [this](uint32_t index) { return contains_id(fetch_shard().members(), index); };
  // The planner selects a metadata member once no other server is left.
  for (uint32_t index = 0; index < 7; ++index) {
    if (!contains_id(holders_, index) && !contains_id(metadata_members_, index)) fill_drive(index);
  }
  run_for(2s);
  remove_servers({holders_[2]});
  run_for(500ms);
  const auto promoted = std::ranges::find_if(metadata_members_, is_promoted);
  ASSERT_NE(promoted, metadata_members_.end());
  for (size_t index = 0; index < 7; ++index) get_drive(index).get_options() = {};
  fill_drive(*promoted);
  run_for(1min);
  EXPECT_FALSE(is_promoted(*promoted));
  for (const std::string& path : list_files(holders_[0])) EXPECT_GE(checker_->list_copies(path).size(), 3) << path;
  check_final_state();
}

TEST_F(BlobCopiesTest, RemovedServerRepairsCorruptCopiesBeforeItsRemovalEnds) {
  create_cluster(4);
  create_files();
  for (const std::string& path : list_files(holders_[1])) get_drive(holders_[1]).corrupt_file(path, kDiskBlockBytes);
  remove_servers({holders_[2]});
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_for_rebalance(5min)));
  EXPECT_THAT(list_files(holders_[2]), testing::IsEmpty());
  for (const std::string& path : list_files(holders_[0])) EXPECT_EQ(checker_->list_copies(path).size(), 3) << path;
}

TEST_F(BlobCopiesTest, CorruptCopiesAndLostBlobsBlockNoRemoval) {
  create_cluster(4);
  create_files();
  const std::vector<std::string> paths = list_files(holders_[0]);
  for (const std::string& path : paths) get_drive(holders_[2]).corrupt_file(path, kDiskBlockBytes);
  for (const size_t index : {0, 1}) get_drive(holders_[index]).corrupt_file(paths[0], kDiskBlockBytes);
  remove_servers({holders_[2]});
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_for_rebalance(5min)));
  EXPECT_THAT(list_files(holders_[2]), testing::IsEmpty());
}

TEST_F(BlobCopiesTest, ReplacedServerReturnsWithTheLastCopies) {
  create_cluster(6, /*replacement_timeout=*/5s);
  create_files();
  cluster_->get_server(holders_[2]).crash();
  run_for(1min);
  const proto::ShardRecord shard = fetch_shard();
  ASSERT_FALSE(shard.is_moving() || has_voter(shard, holders_[2]));
  for (const uint32_t index : shard.members()) {
    for (const std::string& path : list_files(index)) get_drive(index).corrupt_file(path, kDiskBlockBytes);
  }
  cluster_->get_server(holders_[2]).start();
  run_for(30s);
  check_final_state();
}

TEST_F(BlobCopiesTest, LostBlobDoesNotBlockTheReplacementOfADeadServer) {
  create_cluster(4, /*replacement_timeout=*/5s);
  create_files();
  const std::string path = list_files(holders_[0]).front();
  for (const size_t index : {0, 1}) get_drive(holders_[index]).corrupt_file(path, kDiskBlockBytes);
  cluster_->get_server(holders_[2]).crash(CrashMode::kPowerLoss);
  run_for(10s);
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_for_rebalance(2min)));
  const proto::ShardRecord shard = fetch_shard();
  for (const uint32_t index : shard.members()) EXPECT_GE(list_files(index).size(), kFileCount - 1);
  EXPECT_THAT(fetch_problems(), Contains(Field(&Problem::code, "BLOB_DAMAGED")));
  // The blob is not lost if that server returns after all.
  cluster_->get_server(holders_[2]).start();
  run_for(30s);
  EXPECT_OK(cluster_->check_final_state());
}

}  // namespace
}  // namespace hlfs
