// The content of files and snapshots after a restore of copies that are damaged, or from different times.
#include <gmock/gmock.h>

#include "admin/cluster_restore.h"
#include "admin/snapshot_admin.h"
#include "client/path_client.h"
#include "cluster_map/map_queries.h"
#include "fsck/rebuild.h"
#include "history/content.h"
#include "replication/replica_context.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

using testing::HasSubstr;

// One of the four shards has no replica on the last server, whose copy is later than the others.
class RestoredContentTest : public testing::Test {
 protected:
  static constexpr size_t kServerCount = 4;
  static constexpr int kFileCount = 40;
  static constexpr size_t kFileBytes = 20'000;

  void SetUp() override {
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = get_path("first", index);
      ASSERT_OK(cluster_.run_task(writer_.write_file(path, Buffer(history::generate_content(index, kFileBytes)))));
      ASSERT_OK(cluster_.run_task(writer_.link(path, get_path("second", index))));
    }
    ASSERT_OK(cluster_.check_convergence());
  }
  static std::string get_path(const char* prefix, int index) { return fmt::format("/{}{}", prefix, index); }
  void run_for(Duration duration) { cluster_.get_simulator().run_for(duration); }
  void take_snapshot(const std::string& name) {
    ASSERT_OK(cluster_.run_task(create_snapshot(cluster_.get_admin(), name)));
  }
  // After the removal of "first", most files move to the shard of "second", and their sources forward the blobs.
  void remove_names(const char* prefix) {
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_OK(cluster_.run_task(writer_.unlink(get_path(prefix, index))));
    ASSERT_OK(cluster_.check_convergence());
    run_for(2min);
  }
  void save_images(size_t first_index = 0) {
    run_for(1s);
    for (size_t index = first_index; index < kServerCount; ++index)
      images_[index] = cluster_.get_server(index).get_drive().save_image();
  }
  std::vector<std::string> list_blob_files(size_t index) {
    std::vector<std::string> paths = cluster_.get_server(index).get_drive().list_paths(kReplicasDirectory);
    std::erase_if(paths, [](const std::string& path) { return path.find("/blobs/") == std::string::npos; });
    return paths;
  }
  // Damages every blob of the first `damaged_count` servers.
  void restore_images(size_t damaged_count = 0) {
    for (SimulatedClient& client : cluster_.get_clients()) client.crash();
    for (size_t index = 0; index < kServerCount; ++index) cluster_.get_server(index).crash();
    for (size_t index = 0; index < kServerCount; ++index) {
      SimulatedDrive& drive = cluster_.get_server(index).get_drive();
      drive.restore_image(*images_[index]);
      for (const std::string& path : index < damaged_count ? list_blob_files(index) : std::vector<std::string>())
        drive.corrupt_file(path, 100);
      cluster_.get_server(index).start();
    }
  }
  void start_history() { ASSERT_OK(cluster_.run_task(restore_cluster(process_, admin_))); }
  Result<uint64_t> rebuild_rows(bool accepts_missing_files = false) {
    return cluster_.run_task(rebuild_derived_rows(admin_, {.accepts_missing_files = accepts_missing_files},
                                                  [this](const std::string& line) { output_ += line + "\n"; }));
  }
  // Expects that the rebuild has printed each of them as missing.
  int count_unreadable_files(const std::optional<std::string>& snapshot_name) {
    PathClient reader(cluster_.add_client({.snapshot_name = snapshot_name, .operation_timeout = 5s}).get_client());
    int count = 0;
    for (int index = 0; index < kFileCount; ++index) {
      const Result<Buffer> content = cluster_.run_task(reader.read_file(get_path("second", index)));
      if (content && content->get_view() == history::generate_content(index, kFileBytes)) continue;
      ++count;
      EXPECT_FALSE(content);
      EXPECT_THAT(output_, testing::AnyOf(HasSubstr(fmt::format("path='/first{}'", index)),
                                          HasSubstr(fmt::format("path='/second{}'", index))));
    }
    return count;
  }
  uint64_t count_violations(const std::string& kind) {
    return cluster_.run_fsck(/*verify_content=*/false).value().violation_counts[kind];
  }

  SimulatedCluster cluster_{{.server_count = kServerCount}};
  PathClient writer_{cluster_.add_client().get_client()};
  SimulatedProcess& process_ = cluster_.get_simulator().add_process("restore");
  AdminClient admin_{process_, process_.get_network(), {cluster_.get_server(0).get_process().get_address()}};
  std::array<std::shared_ptr<const DriveImage>, kServerCount> images_;
  std::string output_;
};

class LostForwardTest : public RestoredContentTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    RestoredContentTest::SetUp();
    take_snapshot("old");
    save_images();
    remove_names("first");
    if (GetParam()) remove_names("second");
    save_images(kServerCount - 1);
  }
};
INSTANTIATE_TEST_SUITE_P(IsOnlyInSnapshot, LostForwardTest, testing::Bool());

TEST_P(LostForwardTest, SnapshotKeepsContentThatACopyHas) {
  restore_images();
  ASSERT_NO_FATAL_FAILURE(start_history());
  EXPECT_GT(count_violations("snapshot_forward_without_target"), 0);
  // The files that were deleted between the copies need consent.
  ASSERT_OK(rebuild_rows(/*accepts_missing_files=*/GetParam()));
  EXPECT_THAT(output_, testing::Not(HasSubstr("is unreadable")));
  EXPECT_EQ(count_unreadable_files("old"), 0);
  ASSERT_OK(cluster_.check_convergence());
  EXPECT_EQ(count_unreadable_files("old"), 0);
  ASSERT_OK(cluster_.run_task(delete_snapshot(admin_, "old")));
  EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
}

TEST_P(LostForwardTest, ContentThatNoCopyHasIsListedAndNeedsConsent) {
  restore_images(/*damaged_count=*/kServerCount - 1);
  ASSERT_NO_FATAL_FAILURE(start_history());
  EXPECT_ERROR(rebuild_rows(), ErrorCode::kNotFound);
  EXPECT_THAT(output_, HasSubstr("its version in a snapshot is unreadable"));
  ASSERT_OK(rebuild_rows(/*accepts_missing_files=*/true));
  EXPECT_GT(count_unreadable_files("old"), 0);
  ASSERT_OK(cluster_.run_task(delete_snapshot(admin_, "old")));
  run_for(1min);
  EXPECT_EQ(count_violations("snapshot_forward_without_target"), 0);
}

TEST_F(RestoredContentTest, SnapshotFromBetweenTheCopiesIsReported) {
  save_images();
  take_snapshot("between");
  save_images(kServerCount - 1);
  restore_images();
  ASSERT_NO_FATAL_FAILURE(start_history());
  ASSERT_OK(rebuild_rows());
  EXPECT_THAT(output_, HasSubstr("incomplete snapshot='between'"));
  EXPECT_GT(count_violations("snapshot_without_layer"), 0);
  ASSERT_OK(cluster_.run_task(delete_snapshot(admin_, "between")));
  EXPECT_OK(cluster_.check_convergence());
}

TEST_F(RestoredContentTest, FilesOfDeletedBlobsStayUntilTheRebuild) {
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_.run_task(writer_.write_file(get_path("first", index), Buffer("inline"))));
  save_images();
  remove_names("first");
  restore_images();
  const std::vector<std::string> paths = list_blob_files(0);
  ASSERT_FALSE(paths.empty());
  run_for(5min);
  EXPECT_THAT(list_blob_files(0), testing::UnorderedElementsAreArray(paths));
  ASSERT_NO_FATAL_FAILURE(start_history());
  run_for(5min);
  EXPECT_THAT(list_blob_files(0), testing::UnorderedElementsAreArray(paths));
  ASSERT_OK(rebuild_rows());
  ASSERT_OK(cluster_.check_convergence());
  EXPECT_THAT(list_blob_files(0), testing::IsEmpty());
}

TEST_F(RestoredContentTest, FileWithoutAnIntactCopyIsListedAndNeedsConsent) {
  save_images();
  restore_images(/*damaged_count=*/kServerCount);
  ASSERT_NO_FATAL_FAILURE(start_history());
  EXPECT_ERROR(rebuild_rows(), ErrorCode::kNotFound);
  ASSERT_OK(rebuild_rows(/*accepts_missing_files=*/true));
  EXPECT_EQ(count_unreadable_files(std::nullopt), kFileCount);
}

// The last server's copy is from after the moves, so it has blobs of the shard that it does not host.
TEST_F(RestoredContentTest, DamagedBlobIsImportedFromAnEqualOne) {
  save_images();
  remove_names("first");
  save_images(kServerCount - 1);
  restore_images(/*damaged_count=*/kServerCount - 1);
  ASSERT_NO_FATAL_FAILURE(start_history());
  ASSERT_OK(rebuild_rows(/*accepts_missing_files=*/true));
  EXPECT_THAT(output_, HasSubstr("content shard="));
  EXPECT_LT(count_unreadable_files(std::nullopt), kFileCount);
}

TEST_F(RestoredContentTest, RepeatedRestoreAbandonsAllEarlierHistories) {
  save_images();
  std::vector<uint64_t> history_ids;
  for (int attempt = 0; attempt < 3; ++attempt) {
    restore_images();
    AdminClient admin(process_, process_.get_network(), {cluster_.get_server(0).get_process().get_address()});
    ASSERT_OK_AND_ASSIGN(const RestoreSummary summary, cluster_.run_task(restore_cluster(process_, admin)));
    EXPECT_THAT(admin.get_maps().get_map()->abandoned_history_ids(), testing::IsSupersetOf(history_ids));
    history_ids.push_back(summary.history_id);
    run_for(1s);
  }
}

}  // namespace
}  // namespace hlfs
