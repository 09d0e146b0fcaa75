// A growth whose blobs reach the new servers before its layout table is published.
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "client/path_client.h"
#include "rebalance/rebalance_limits.h"
#include "shard/keys.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kOldServerCount = 6;
constexpr size_t kNewServerCount = 3;
constexpr size_t kFileBytes = 20'000;

class PrecopyTest : public testing::Test {
 protected:
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{
        .server_count = kOldServerCount, .server = {.cluster_id = 1}, .creates_wide_directories = false};
    options.server.cluster.minimum_precopy_bytes = 0;
    return options;
  }

  // The first directory widens, and the others stay narrow.
  explicit PrecopyTest(SimulatedClusterOptions options = make_options()) : cluster_(std::move(options)) {
    for (int directory = 0; directory < 40; ++directory) {
      EXPECT_OK(cluster_.run_task(client_.create_directory(fmt::format("/{}", directory))));
      for (int index = 0; index < (directory == 0 ? 120 : 3); ++index)
        create_file(fmt::format("/{}/{}", directory, index));
    }
  }

  void create_file(const std::string& path) {
    contents_[path] = fmt::format("{:<{}}", next_content_id_++, kFileBytes);
    EXPECT_OK(cluster_.run_task(client_.create_file(path, Buffer(std::string(contents_[path])))));
  }
  RebalanceStatus get_status() { return cluster_.run_task(cluster_.get_admin().get_rebalance_status(100ms)).value(); }
  template <class Predicate>
  RebalanceStatus wait_for_status(Predicate predicate, Duration timeout = 2min) {
    const Instant deadline = cluster_.get_simulator().get_time() + timeout;
    RebalanceStatus status = get_status();
    while (!predicate(status) && cluster_.get_simulator().get_time() < deadline) status = get_status();
    EXPECT_TRUE(predicate(status)) << cluster_.describe_state();
    return status;
  }
  void set_limit(uint64_t bytes_per_second, bool is_paused = false) {
    proto::ChangeClusterRequest request;
    request.set_bytes_per_second(bytes_per_second);
    request.set_is_paused(is_paused);
    ASSERT_OK(cluster_.run_task(cluster_.get_admin().change_cluster(request)));
  }
  // Returns when a part of the blobs has been precopied. The others wait for release_blocks().
  void start_partial_precopy() {
    cluster_.set_step_hook([this](ProtocolStep step) { return hold_step(step); });
    ASSERT_OK(cluster_.run_task(cluster_.add_servers(kNewServerCount)));
    wait_for_status([](const RebalanceStatus& status) { return status.precopied_bytes >= kUnheldCount * kFileBytes; });
  }
  void release_blocks() {
    is_holding_ = false;
    released_.notify_all();
  }
  void check_final_state() {
    ASSERT_OK(cluster_.check_convergence());
    EXPECT_EQ(get_status().precopied_bytes, 0);
    for (const auto& [path, expected] : contents_) {
      ASSERT_OK_AND_ASSIGN(const Buffer content, cluster_.run_task(client_.read_file(path)));
      EXPECT_TRUE(content.get_view() == expected) << path;
    }
  }
  static uint64_t count_events(const std::string& name) { return get_event_counts()[name]; }

  static constexpr size_t kUnheldCount = 30;
  std::set<FileId> unheld_ids_;
  bool is_holding_ = true;
  bool holds_claims_ = false;
  int held_claim_count_ = 0;
  Notifier released_;
  SimulatedCluster cluster_;
  PathClient client_{cluster_.add_client().get_client()};
  std::map<std::string, std::string> contents_;  // By path.
  int next_content_id_ = 0;

  Task<> hold_step(ProtocolStep step) {
    while (holds_claims_ && step.name == "precopy.found") {
      ++held_claim_count_;
      co_await released_.wait();
    }
    if (step.name != "precopy.selected") co_return;
    if (unheld_ids_.size() < kUnheldCount) unheld_ids_.insert(step.file_id);
    while (is_holding_ && !unheld_ids_.contains(step.file_id)) co_await released_.wait();
  }
};

TEST_F(PrecopyTest, MovesClaimExactlyThePrecopiedBlobs) {
  for (int index = 0; index < 39; ++index) {
    ASSERT_OK(cluster_.run_task(client_.link(fmt::format("/0/{}", 50 + index), fmt::format("/{}/link", index + 1))));
  }
  ASSERT_OK(cluster_.check_convergence());
  const uint64_t added_count = count_events("precopy.blob_added");
  const uint64_t claimed_count = count_events("precopy.blob_claimed");
  start_partial_precopy();
  cluster_.get_simulator().run_for(10s);
  const RebalanceStatus status = get_status();
  EXPECT_EQ(status.state, "running");
  EXPECT_TRUE(status.is_precopying);
  EXPECT_EQ(status.epoch, 1);

  release_blocks();
  check_final_state();
  // A file with two names can also move to an old server.
  ASSERT_OK_AND_ASSIGN(const ClusterStatus cluster_status, cluster_.run_task(cluster_.get_admin().get_status()));
  uint64_t moved_count = 0;
  for (const ServerSummary& server : cluster_status.servers) {
    if (server.id >= kOldServerCount) moved_count += server.file_count;
  }
  EXPECT_GT(moved_count, kUnheldCount);
  EXPECT_EQ(count_events("precopy.blob_added") - added_count, moved_count);
  EXPECT_EQ(count_events("precopy.blob_claimed") - claimed_count, moved_count);
}

TEST_F(PrecopyTest, CopiesOfReplacedFilesAreDeleted) {
  const ExpectedEvents events{"precopy.unclaimed_blob_deleted"};
  start_partial_precopy();
  for (const auto& [path, content] : contents_) {
    ASSERT_OK(cluster_.run_task(client_.unlink(path)));
    create_file(path);
  }
  release_blocks();
  check_final_state();
}

TEST_F(PrecopyTest, PrecopyContinuesAfterPowerLossOfAllServers) {
  const uint64_t added_count = count_events("precopy.blob_added");
  start_partial_precopy();
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    cluster_.get_server(index).crash(CrashMode::kPowerLoss);
  }
  check_final_state();
  EXPECT_EQ(count_events("precopy.blob_added") - added_count, get_status().moved_file_count);
}

TEST_F(PrecopyTest, PauseStopsThePrecopy) {
  start_partial_precopy();
  set_limit(0, /*is_paused=*/true);
  cluster_.get_simulator().run_for(1s);
  release_blocks();
  cluster_.get_simulator().run_for(10s);
  EXPECT_EQ(get_status().precopied_bytes, kUnheldCount * kFileBytes);
  set_limit(0);
  check_final_state();
}

TEST_F(PrecopyTest, BandwidthLimitCountsEachBlobOnce) {
  set_limit(kFileBytes / 5);
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(kNewServerCount)));
  const Instant start_time = cluster_.get_simulator().get_time();
  wait_for_status([](const RebalanceStatus& status) { return status.epoch == 2; }, 30min);
  EXPECT_GT(cluster_.get_simulator().get_time() - start_time, 40s);
  wait_for_status([](const RebalanceStatus& status) { return status.state == "idle"; },
                  (cluster_.get_simulator().get_time() - start_time) / 4);
  check_final_state();
}

TEST_F(PrecopyTest, StatusNamesTheBottleneck) {
  set_limit(kFileBytes / 5);
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(kNewServerCount)));
  cluster_.get_simulator().run_for(10s);
  EXPECT_EQ(get_status().bottleneck, proto::BOTTLENECK_BANDWIDTH_LIMIT);
  set_limit(kFileBytes / 5, /*is_paused=*/true);
  EXPECT_EQ(get_status().bottleneck, proto::BOTTLENECK_NONE);
  cluster_.set_step_hook([this](ProtocolStep step) { return hold_step(step); });
  set_limit(0);
  cluster_.get_simulator().run_for(10s);
  EXPECT_EQ(get_status().bottleneck, proto::BOTTLENECK_TRANSFERS);
  release_blocks();
  check_final_state();
  EXPECT_EQ(get_status().bottleneck, proto::BOTTLENECK_NONE);
}

TEST_F(PrecopyTest, SecondJoinReplacesThePlannedTable) {
  start_partial_precopy();
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(kNewServerCount)));
  EXPECT_EQ(get_status().epoch, 1);
  release_blocks();
  check_final_state();
  EXPECT_EQ(get_status().epoch, 2);
}

TEST_F(PrecopyTest, RemovalPublishesThePlannedTable) {
  const ExpectedEvents events{"precopy.blob_claimed"};
  start_partial_precopy();
  proto::ChangeClusterRequest request;
  request.add_removed_servers(0);
  request.add_removed_servers(kOldServerCount);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().change_cluster(request)));
  EXPECT_FALSE(get_status().is_precopying);
  check_final_state();
}

TEST_F(PrecopyTest, RemovedDestinationDeletesItsCopiesBeforeItsReplicasMove) {
  start_partial_precopy();
  set_limit(0, /*is_paused=*/true);
  proto::ChangeClusterRequest request;
  for (size_t index = 0; index < kNewServerCount; ++index) request.add_removed_servers(kOldServerCount + index);
  const uint64_t fetch_count = count_events("replication.blob_fetched");
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().change_cluster(request)));
  cluster_.get_simulator().run_for(60s);
  EXPECT_EQ(get_status().precopied_bytes, 0);
  EXPECT_EQ(count_events("replication.blob_fetched") - fetch_count, 0);
  set_limit(0);
  check_final_state();
}

TEST_F(PrecopyTest, LackOfSpacePublishesThePlannedTable) {
  start_partial_precopy();
  SimulatedDrive& drive = cluster_.get_server(0).get_drive();
  drive.get_options().capacity_bytes = drive.get_used_bytes();
  wait_for_status([](const RebalanceStatus& status) { return status.epoch == 2; }, 5s);
  check_final_state();
}

TEST_F(PrecopyTest, FullDestinationDeletesCopiesThatMovesAreAboutToClaim) {
  use_three_voters(cluster_);
  start_partial_precopy();
  const ExpectedEvents events{"precopy.blob_lost_before_claim"};
  holds_claims_ = true;
  release_blocks();
  wait_for_status([this](const RebalanceStatus& /*status*/) { return held_claim_count_ > 0; });
  for (size_t index = kOldServerCount; index < cluster_.get_server_count(); ++index) {
    SimulatedDrive& drive = cluster_.get_server(index).get_drive();
    drive.get_options().capacity_bytes = drive.get_used_bytes();
  }
  wait_for_status([](const RebalanceStatus& status) { return status.precopied_bytes == 0; });
  holds_claims_ = false;
  released_.notify_all();
  check_final_state();
}

TEST_F(PrecopyTest, FilesThatAppearDuringTheTailArePrecopied) {
  const ExpectedEvents events{"precopy.scan_repeated"};
  // Only the first shard that selects a block does not finish.
  std::optional<ShardId> held_shard;
  const auto hold_shard = [&](ProtocolStep step) -> Task<> {
    if (step.name != "precopy.selected") co_return;
    if (!held_shard) held_shard = step.shard;
    while (is_holding_ && step.shard == held_shard) co_await released_.wait();
  };
  cluster_.set_step_hook(hold_shard);
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(kNewServerCount)));
  cluster_.get_simulator().run_for(10s);
  const uint64_t old_bytes = get_status().precopied_bytes;
  const uint64_t claimed_count = count_events("precopy.blob_claimed");
  for (int index = 0; index < 60; ++index) create_file(fmt::format("/0/new{}", index));
  cluster_.get_simulator().run_for(10s);
  const RebalanceStatus status = get_status();
  EXPECT_GE(status.precopied_bytes, old_bytes + 8 * kFileBytes);
  EXPECT_EQ(status.epoch, 1);
  EXPECT_EQ(status.moved_file_count, 0);
  release_blocks();
  check_final_state();
  EXPECT_GT(count_events("precopy.blob_claimed") - claimed_count, status.precopied_bytes / kFileBytes);
  cluster_.set_step_hook({});
}

TEST_F(PrecopyTest, RequestsThatWaitForTransfersRarelyProbeTheFollowers) {
  const auto count_refusals = [this] {
    uint64_t count = 0;
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      const proto::ServerMetrics metrics = cluster_.get_server(index).find_server()->get_metrics();
      count += std::ranges::find(metrics.refusals(), "NotLeader", &proto::NamedCount::name)->count();
    }
    return count;
  };
  start_partial_precopy();
  holds_claims_ = true;
  release_blocks();
  wait_for_status([this](const RebalanceStatus& /*status*/) { return held_claim_count_ > 0; });
  cluster_.get_simulator().run_for(2s);
  const uint64_t initial_count = count_refusals();
  cluster_.get_simulator().run_for(9s);
  // Each source probes the four other voters of each destination three times.
  EXPECT_LE(count_refusals() - initial_count, kOldServerCount * kNewServerCount * 4 * 3);
  holds_claims_ = false;
  released_.notify_all();
  check_final_state();
}

// As in a large cluster, the map's leader polls each idle server only every 9 s.
class RarePollPrecopyTest : public PrecopyTest {
 protected:
  static SimulatedClusterOptions make_rare_poll_options() {
    SimulatedClusterOptions options = make_options();
    options.server.cluster.maximum_poll_count = 1;
    return options;
  }

  RarePollPrecopyTest() : PrecopyTest(make_rare_poll_options()) {}
};

TEST_F(RarePollPrecopyTest, TableIsPublishedSoonAfterTheLastBlock) {
  start_partial_precopy();
  cluster_.get_simulator().run_for(10s);
  release_blocks();
  wait_for_status([](const RebalanceStatus& status) { return status.epoch == 2; }, 3s);
  check_final_state();
}

TEST(SkewedPrecopyTest, LaggingServerLeadsNoShardUntilTheFilesHaveMoved) {
  constexpr size_t kServerCount = 6;  // Before the growth, which doubles it.
  constexpr size_t kLaggingIndex = kServerCount + 1;
  constexpr uint32_t kShardCount = 2;
  SimulatedClusterOptions options{
      .server_count = kServerCount, .shards_per_server = kShardCount, .server = {.cluster_id = 1}};
  options.server.cluster.minimum_precopy_bytes = 8 << 20;
  SimulatedCluster cluster(options);
  PathClient client(cluster.add_client().get_client());
  const Buffer content(std::string(256 << 10, 'x'));
  for (int index = 0; index < 600; ++index) {
    ASSERT_OK(cluster.run_task(client.create_file(fmt::format("/{}", index), content)));
  }
  std::optional<Status> join_status;
  TaskScope join;
  join.spawn(store_result(cluster.add_servers(kServerCount), join_status));
  for (size_t index = kServerCount; index < cluster.get_server_count(); ++index) {
    cluster.get_network().limit_total_bandwidth(cluster.get_server(index).get_process(),
                                                index == kLaggingIndex ? 4'000'000 : 16'000'000);
  }
  cluster.run_task(join.wait_until_empty());
  ASSERT_OK(*join_status);
  const auto count_led_shards = [&] {
    const proto::ServerStatus status = cluster.get_server(kLaggingIndex).find_server()->get_status(false);
    return std::ranges::count_if(status.replicas(), &proto::ReplicaStatus::is_serving);
  };
  const auto is_precopying = [&] { return cluster.fetch_map().value()->has_planned_table(); };

  const ExpectedEvents events{"precopy.lagging_server_detected"};
  EXPECT_EQ(count_led_shards(), kShardCount);
  while (count_led_shards() > 0 && is_precopying()) cluster.get_simulator().run_for(100ms);
  ASSERT_TRUE(is_precopying());
  while (is_precopying()) {
    ASSERT_EQ(count_led_shards(), 0);
    cluster.get_simulator().run_for(100ms);
  }
  ASSERT_OK(cluster.check_convergence());
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return count_led_shards() == kShardCount; }, 30s));
  for (int index = 0; index < 600; ++index) {
    ASSERT_OK_AND_ASSIGN(const Buffer stored, cluster.run_task(client.read_file(fmt::format("/{}", index))));
    EXPECT_TRUE(stored.get_view() == content.get_view()) << "index=" << index;
  }
}

// Only the shards of the few files that move have work, as at the end of any precopy.
TEST(SkewedPrecopyTest, LastShardsUseTheTransitLimitOfTheirServer) {
  SimulatedClusterOptions options{.server_count = 3, .shards_per_server = 8, .server = {.cluster_id = 1}};
  options.server.cluster.minimum_precopy_bytes = 0;
  SimulatedCluster cluster(options);
  PathClient client(cluster.add_client().get_client());
  // Each block has one small blob.
  constexpr size_t kBlockCount = 40;
  const std::string content(kFileBytes, 'x');
  for (const char* path : {"/a", "/b", "/c"}) {
    ASSERT_OK(cluster.run_task(client.create_file(path, Buffer())));
    ASSERT_OK_AND_ASSIGN(const auto file, cluster.run_task(client.open_file(path)));
    for (size_t index = 0; index < kBlockCount; ++index)
      ASSERT_OK(cluster.run_task(file->write(index * kBlockBytes, Buffer(std::string(content)))));
    ASSERT_OK(cluster.run_task(file->close()));
  }

  std::map<size_t, std::map<ShardId, size_t>> held_block_counts;  // By server index.
  bool is_holding = true;
  Notifier released;
  const auto hold_block = [&](ProtocolStep step) -> Task<> {
    if (step.name != "precopy.selected" || !is_holding) co_return;
    ++held_block_counts[step.server_index][step.shard];
    co_await released.wait();
  };
  cluster.set_step_hook(hold_block);
  ASSERT_OK(cluster.run_task(cluster.add_servers(3)));
  cluster.get_simulator().run_for(10s);
  EXPECT_FALSE(held_block_counts.empty());
  for (const auto& [server_index, counts] : held_block_counts) {
    EXPECT_EQ(std::ranges::max(counts | std::views::values), TransitLimiter::kServerBytes / kMinimumTransferBytes);
  }
  is_holding = false;
  released.notify_all();
  cluster.set_step_hook({});
  ASSERT_OK(cluster.check_convergence());
  for (const char* path : {"/a", "/b", "/c"}) {
    ASSERT_OK_AND_ASSIGN(const auto file, cluster.run_task(client.open_file(path)));
    for (size_t index = 0; index < kBlockCount; ++index) {
      ASSERT_OK_AND_ASSIGN(const Buffer stored, cluster.run_task(file->read(index * kBlockBytes, kFileBytes)));
      EXPECT_TRUE(stored.get_view() == content) << path << " index=" << index;
    }
  }
}

}  // namespace
}  // namespace hlfs
