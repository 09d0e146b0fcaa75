// Damaged rows and logs stay on the disk until they have a replacement.
#include <gmock/gmock.h>

#include "common/event_counter.h"
#include "replica_cluster.h"

namespace hlfs {
namespace {

constexpr const char* kCurrentPath = "replicas/0/rows/current";

class DamagedStateTest : public testing::Test {
 protected:
  void start_cluster(const ReplicaClusterOptions& options) {
    cluster_.emplace(options);
    ASSERT_EQ(cluster_->wait_for_convergence(), "");
    write_rows(100, /*shard=*/0);
    ASSERT_EQ(cluster_->wait_for_convergence(), "");
  }
  Simulator& get_simulator() { return cluster_->get_simulator(); }
  SimulatedDrive& get_drive(uint32_t server) { return cluster_->get_server(server).drive; }
  // On the drive of server 0, which is down.
  void rename_file(const std::string& source, const std::string& destination) {
    const std::unique_ptr<Disk> disk = get_drive(0).open_disk(get_simulator());
    const auto rename = [&](FileSystem& files) { return files.rename_file(source, destination); };
    ASSERT_TRUE(get_simulator().run_task(disk->run_job(DiskQueue::kMetadata, source, rename)));
  }
  Status verify_rows(uint32_t server) {
    return get_simulator().run_task(cluster_->get_server(server).host->verify_rows(ShardId{0}));
  }
  void write_rows(int row_count, uint32_t shard) {
    ASSERT_TRUE(get_simulator().run_until([&] { return cluster_->find_leader(shard).has_value(); }, 10s));
    CheckedService& service = *cluster_->find_service(*cluster_->find_leader(shard), shard);
    for (int index = 0; index < row_count; ++index) {
      get_simulator().run_task(service.write_row(fmt::format("row{}", index), std::string(500, 'v')));
    }
  }

  std::optional<ReplicaCluster> cluster_;
};

TEST_F(DamagedStateTest, ScrubReplacesTheRowsOfALeaderAndOfBothFollowersAtOnce) {
  start_cluster({});
  for (const std::vector<uint32_t>& servers : {std::vector<uint32_t>{0}, std::vector<uint32_t>{1, 2}}) {
    for (const uint32_t server : servers) ASSERT_TRUE(get_drive(server).corrupt_random_file("database"));
    if (servers.size() > 1) {
      for (const uint32_t server : servers) EXPECT_FALSE(verify_rows(server));
      write_rows(100, /*shard=*/0);
    }
    get_simulator().run_for(15s);
    ASSERT_EQ(cluster_->wait_for_convergence(), "");
    for (const uint32_t server : servers) EXPECT_TRUE(verify_rows(server));
  }
}

TEST_F(DamagedStateTest, RowsThatLeaveNoSpaceForTheirReplacementAreDeletedBesideAMajority) {
  for (const bool is_restarted : {false, true}) {
    start_cluster({});
    write_rows(6000, /*shard=*/0);
    get_simulator().run_for(5s);
    get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() * 5 / 4;
    ASSERT_TRUE(get_drive(1).corrupt_random_file("database"));
    if (is_restarted) {
      cluster_->crash_server(1);
      cluster_->start_server(1);
    }
    get_simulator().run_for(1min);
    ASSERT_EQ(cluster_->wait_for_convergence(), "");
    EXPECT_TRUE(verify_rows(1));
  }
}

TEST_F(DamagedStateTest, FullFollowerDeletesItsRowsOnlyForASmallerSnapshot) {
  constexpr int kRowCount = 600;
  const auto change_rows = [&](int row_count, const std::optional<std::string>& value) {
    for (int index = 0; index < row_count; ++index) {
      proto::Command command;
      proto::RowWrite& write = *command.add_writes();
      write.set_key(fmt::format("large{}", index));
      if (value) write.set_value(*value);
      cluster_->find_service(cluster_->find_leader().value())->propose_command(command);
      get_simulator().run_for(10ms);
    }
  };
  const uint64_t initial_count = get_event_counts()["store.outdated_rows_deleted"];
  const auto count_deletions = [&] { return get_event_counts()["store.outdated_rows_deleted"] - initial_count; };
  start_cluster({});
  change_rows(kRowCount, std::string(16 << 10, 'v'));
  get_simulator().run_for(5s);
  get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() * 101 / 100;
  get_simulator().run_for(1s);
  change_rows(kRowCount / 10, std::nullopt);
  get_simulator().run_for(2min);
  EXPECT_EQ(count_deletions(), 0);

  change_rows(kRowCount * 3 / 4, std::nullopt);
  get_simulator().run_for(2min);
  EXPECT_EQ(count_deletions(), 1);
  ASSERT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(DamagedStateTest, ReplacementWhoseCommitFailsIsNotInstalled) {
  const auto count_uncommitted_installations = [] {
    const auto counts = get_event_counts();
    return counts.at("replication.snapshot_installed") - counts.at("store.content_replaced");
  };
  // With some of these sizes, only the last flush of the replacement lacks space.
  for (uint64_t free_bytes = 48 << 10; free_bytes <= 96 << 10; free_bytes += 2 << 10) {
    SCOPED_TRACE(free_bytes);
    const uint64_t initial_count = count_uncommitted_installations();
    start_cluster({});
    get_simulator().run_for(5s);
    get_drive(1).get_options().capacity_bytes = get_drive(1).get_used_bytes() + free_bytes;
    ASSERT_TRUE(get_drive(1).corrupt_random_file("database"));
    ASSERT_FALSE(verify_rows(1));
    get_simulator().run_for(10s);
    EXPECT_EQ(count_uncommitted_installations(), initial_count);
    get_drive(1).get_options() = {};
    get_simulator().run_for(30s);
    ASSERT_EQ(cluster_->wait_for_convergence(), "");
    EXPECT_TRUE(verify_rows(1));
  }
}

TEST_F(DamagedStateTest, PeriodicScrubReplacesTheRowsOfAFollowerAndDeletesTheDamagedFiles) {
  start_cluster({});
  ASSERT_FALSE(get_drive(1).list_paths("replicas/0/rows/1/").empty());
  ASSERT_TRUE(get_drive(1).corrupt_random_file("database"));
  get_simulator().run_for(15s);
  EXPECT_THAT(get_drive(1).list_paths("replicas/0/rows"),
              testing::ElementsAre("replicas/0/rows/2/database", kCurrentPath));
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_TRUE(verify_rows(1));
}

TEST_F(DamagedStateTest, QuarantinedRowsAreDeletedAfterTheRebuild) {
  start_cluster({});
  cluster_->crash_server(1);
  ASSERT_TRUE(get_drive(1).corrupt_random_file("database"));
  cluster_->start_server(1);
  const auto has_quarantined_rows = [&] { return !get_drive(1).list_paths("replicas/0/rows.quarantine").empty(); };
  ASSERT_TRUE(get_simulator().run_until(has_quarantined_rows, 10s));
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_TRUE(get_simulator().run_until([&] { return !has_quarantined_rows(); }, 1s));
}

TEST_F(DamagedStateTest, LogIsKeptUntilItsReplicasHaveCaughtUp) {
  start_cluster({});
  for (const uint32_t server : {0, 1, 2}) cluster_->crash_server(server);
  get_drive(0).corrupt_file("log/identity", 20);
  cluster_->start_server(0);
  get_simulator().run_for(1min);
  EXPECT_FALSE(get_drive(0).list_paths("log.quarantine-1/").empty());
  for (const uint32_t server : {1, 2}) cluster_->start_server(server);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_TRUE(get_simulator().run_until([&] { return get_drive(0).list_paths("log.").empty(); }, 1s));
}

TEST_F(DamagedStateTest, RowsAreKeptWhileTheOtherMembersAreEmpty) {
  start_cluster({.group_size = 1});
  cluster_->crash_server(0);
  cluster_->move_group(0, {0, 1, 2});
  rename_file(kCurrentPath, "removed");
  cluster_->start_server(0);
  get_simulator().run_for(1min);
  EXPECT_THAT(cluster_->get_status(0)->blocked_reason(), testing::HasSubstr("no peer has reported a copy"));
  cluster_->crash_server(0);
  rename_file("removed", kCurrentPath);
  cluster_->start_server(0);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
}

TEST_F(DamagedStateTest, ClosedReplicaKeepsItsEntriesButDoesNotPinTheLog) {
  start_cluster({.server_count = 1, .group_count = 2, .group_size = 1});
  cluster_->crash_server(0);
  rename_file(kCurrentPath, "removed");
  cluster_->start_server(0);
  write_rows(5000, /*shard=*/1);
  get_simulator().run_for(2s);
  // The 5,000 syncs have written 20 MB.
  EXPECT_LT(get_drive(0).list_paths("log/").size(), 16);
  cluster_->crash_server(0);
  rename_file("removed", kCurrentPath);
  cluster_->start_server(0);
  EXPECT_EQ(cluster_->wait_for_convergence(), "");
  EXPECT_GE(cluster_->get_status(0)->applied_index(), 100);
}

}  // namespace
}  // namespace hlfs
