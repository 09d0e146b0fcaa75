// The accepted loss of all logs undoes recent changes, but keeps the content of older files.
#include <gtest/gtest.h>

#include "fsck/name_repair.h"
#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs::history {
namespace {

constexpr uint64_t kFileCount = 12;

EntryName make_name(std::string_view prefix, uint64_t index) { return {kRootId, fmt::format("{}{}", prefix, index)}; }

class LostLogTest : public testing::Test {
 protected:
  // Starts a cluster with the flush thresholds of production, and with flushed files "oldN" that have blobs.
  void create_cluster() {
    SimulatedClusterOptions options{.server_count = 3};
    const ReplicationOptions defaults;
    options.server.replication.flush_interval = defaults.flush_interval;
    options.server.replication.flush_threshold_bytes = defaults.flush_threshold_bytes;
    options.server.replication.maximum_log_bytes = defaults.maximum_log_bytes;
    cluster_.emplace(options);
    client_ = &cluster_->add_client();
    for (uint64_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(cluster_->execute(*client_, make_create(make_name("old", index), 2000, index)));
    }
    cluster_->get_simulator().run_for(defaults.flush_interval + 10s);
  }

  void lose_all_logs() {
    for (size_t index = 0; index < 3; ++index) {
      cluster_->get_server(index).crash();
      cluster_->get_server(index).get_drive().corrupt_file("log/identity", 0);
    }
    cluster_->heal_faults();
    cluster_->get_simulator().run_for(5s);
    const auto groups =
        cluster_->run_task(cluster_->get_admin().recover_without({ServerId{0}, ServerId{1}, ServerId{2}}));
    ASSERT_OK(groups);
    ASSERT_FALSE(groups->empty());
    cluster_->get_simulator().run_for(30s);
  }

  Result<FsckReport> repair_and_verify() {
    for (bool is_first_pass = true;; is_first_pass = false) {
      HLFS_TRY_ASSIGN(FsckReport report, cluster_->run_fsck());
      HLFS_TRY_ASSIGN(const uint64_t change_count,
                      cluster_->run_task(repair_names(cluster_->get_admin().get_router(), report, is_first_pass,
                                                      [](const std::string&) {})));
      if (change_count == 0) return report;
    }
  }

  std::optional<SimulatedCluster> cluster_;
  SimulatedClient* client_ = nullptr;
};

TEST_F(LostLogTest, FileKeepsItsBlobsUntilItsDeletionIsFlushed) {
  ASSERT_NO_FATAL_FAILURE(create_cluster());
  for (uint64_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster_->execute(*client_, make_unlink(make_name("old", index))));
  }
  cluster_->get_simulator().run_for(20s);
  for (size_t index = 0; index < 3; ++index) {
    for (const std::string& path : cluster_->get_server(index).get_drive().list_paths("replicas/")) {
      EXPECT_FALSE(path.find("/blobs/") != std::string::npos) << "an idle shard has kept " << path;
    }
  }
  ASSERT_NO_FATAL_FAILURE(lose_all_logs());
  const Result<FsckReport> report = repair_and_verify();
  ASSERT_OK(report);
  EXPECT_EQ(report->get_violation_count(), 0) << describe_report(*report);
}

TEST_F(LostLogTest, MovedFilesSurvive) {
  for (Duration delay = 0ms; delay <= 3s; delay += 150ms) {
    SCOPED_TRACE(fmt::format("delay={} s", to_seconds(delay)));
    ASSERT_NO_FATAL_FAILURE(create_cluster());
    for (uint64_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(cluster_->execute(*client_, make_rename(make_name("old", index), make_name("new", index))));
    }
    cluster_->get_simulator().run_for(delay);
    ASSERT_NO_FATAL_FAILURE(lose_all_logs());
    const Result<FsckReport> report = repair_and_verify();
    ASSERT_OK(report);
    EXPECT_EQ(report->get_violation_count(), 0) << describe_report(*report);
    EXPECT_EQ(report->file_count, kFileCount);
  }
}

}  // namespace
}  // namespace hlfs::history
