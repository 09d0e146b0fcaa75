// The moves of large or busy files finish, and harm no other operation.
#include <vector>

#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr ShardId kSourceShard{0};
constexpr ShardId kDestinationShard{3};
constexpr size_t kMebibyte = 1 << 20;

class LargeMoveTest : public testing::Test {
 protected:
  explicit LargeMoveTest(SimulatedClusterOptions options = {.server_count = 9}) : cluster_(std::move(options)) {
    cluster_.set_step_hook([this](ProtocolStep step) -> Task<> { return record_step(step); });
  }

  Task<> record_step(ProtocolStep step) {
    if (step.name != "move.committed") co_return;
    ++move_counts_[step.file_id];
    commit_time_ = simulator_.get_time();
  }

  // Returns an unused path in the root directory that hashes to `shard`.
  std::string generate_path(ShardId shard) {
    while (true) {
      const std::string name = std::to_string(next_name_index_++);
      if (cluster_.get_admin().get_router().make_name_reference(kRootId, name).holder_hint() == shard)
        return "/" + name;
    }
  }

  std::string create_file(size_t size, ShardId shard = kSourceShard) {
    const std::string path = generate_path(shard);
    EXPECT_OK(cluster_.run_task(client_.write_file(path, Buffer(std::string(size, 'x')))));
    return path;
  }

  void misplace_file(std::string& path) {
    const std::string old_path = std::exchange(path, generate_path(kDestinationShard));
    EXPECT_OK(cluster_.run_task(client_.rename(old_path, path)));
  }

  void limit_rebalance(uint64_t bytes_per_second) {
    proto::ChangeClusterRequest request;
    request.set_bytes_per_second(bytes_per_second);
    EXPECT_OK(cluster_.run_task(cluster_.get_admin().change_cluster(request)));
  }

  void limit_link(ShardId shard, int64_t bytes_per_second) {
    cluster_.get_network().limit_bandwidth(cluster_.get_server(shard).get_process(), bytes_per_second);
  }

  bool wait_for_moves(size_t file_count, Duration timeout) {
    return simulator_.run_until([&] { return move_counts_.size() == file_count; }, timeout);
  }

  // Changes the file and `content` alike until a file has moved.
  Task<> write_until_moved(OpenFile& file, std::string& content, size_t length, Duration interval, bool appends) {
    for (size_t index = 0; move_counts_.empty(); ++index) {
      const size_t offset = appends ? content.size() : simulator_.generate_random() % (content.size() - length);
      const std::string data(length, static_cast<char>('a' + index % 20));
      content.replace(offset, length, data);
      EXPECT_OK(co_await file.write(offset, Buffer(std::string(data))));
      EXPECT_OK(co_await file.flush());
      co_await sleep_for(simulator_, interval);
    }
  }

  Task<> link_until_moved(std::string path, Duration& maximum_latency) {
    while (move_counts_.empty()) {
      const Instant start_time = simulator_.get_time();
      EXPECT_OK(co_await other_client_.link(path, path + ".tmp"));
      EXPECT_OK(co_await other_client_.unlink(path + ".tmp"));
      maximum_latency = std::max(maximum_latency, simulator_.get_time() - start_time);
      co_await sleep_for(simulator_, 200ms);
    }
  }

  void move_busy_file(size_t size, size_t write_length, Duration write_interval, bool appends) {
    std::string path = create_file(size);
    std::string content(size, 'x');
    ASSERT_OK_AND_ASSIGN(auto file, cluster_.run_task(client_.open_file(path)));
    misplace_file(path);
    Duration maximum_latency{};
    TaskScope tasks;
    tasks.spawn(write_until_moved(*file, content, write_length, write_interval, appends));
    tasks.spawn(link_until_moved(path, maximum_latency));
    ASSERT_TRUE(wait_for_moves(1, 60s));
    cluster_.run_task(tasks.wait_until_empty());
    EXPECT_LT(to_seconds(maximum_latency), 5);
    ASSERT_OK(cluster_.run_task(file->close()));
    file.reset();
    ASSERT_OK_AND_ASSIGN(const Buffer stored, cluster_.run_task(other_client_.read_file(path)));
    EXPECT_TRUE(stored.get_view() == content);
    EXPECT_OK(cluster_.check_convergence());
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  PathClient client_{cluster_.add_client().get_client()};
  PathClient other_client_{cluster_.add_client().get_client()};
  size_t next_name_index_ = 0;
  std::map<FileId, int> move_counts_;
  Instant commit_time_;  // Of the latest move.
};

TEST_F(LargeMoveTest, StagedRowsSurviveTheWaitBehindOtherMoves) {
  std::vector<std::string> paths(5);
  for (std::string& path : paths) path = create_file(32 * kMebibyte);
  limit_link(kSourceShard, 2 * kMebibyte);
  for (std::string& path : paths) misplace_file(path);
  EXPECT_TRUE(wait_for_moves(paths.size(), 120s));  // The transfer takes 80 s.
}

TEST_F(LargeMoveTest, FileThatGrowsFasterThanTheLimitMoves) {
  limit_rebalance(2 * kMebibyte);
  move_busy_file(48 * kMebibyte, kMebibyte, 120ms, /*appends=*/true);
}

TEST_F(LargeMoveTest, FileThatGrowsFasterThanTheLinkMoves) {
  limit_link(kDestinationShard, 12 * kMebibyte);  // Its leader sends each blob to two followers.
  move_busy_file(20 * kMebibyte, kMebibyte, 120ms, /*appends=*/true);
}

TEST_F(LargeMoveTest, ScatteredWritesDoNotBlockLinksForATransfer) {
  limit_link(kDestinationShard, 12 * kMebibyte);
  move_busy_file(48 * kMebibyte, 4096, 100ms, /*appends=*/false);
}

TEST_F(LargeMoveTest, SmallScatteredWritesKeepTheRebalanceLimit) {
  limit_rebalance(4 * kMebibyte);
  const Instant start_time = simulator_.get_time();
  move_busy_file(128 * kMebibyte, 4096, 200ms, /*appends=*/false);
  EXPECT_GT(to_seconds(commit_time_ - start_time), 27);  // 32 s, less one request of 16 MiB and a burst.
}

TEST_F(LargeMoveTest, MoveThatDoesNotFitBlocksOnlyItself) {
  std::string large_path = create_file(96 * kMebibyte);
  std::string small_path = create_file(kMebibyte);
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
  for (const uint32_t member : map->shards(kDestinationShard).members()) {
    const bool has_original = std::ranges::count(map->shards(kSourceShard).members(), member) > 0;
    cluster_.get_server(member).get_drive().get_options().capacity_bytes = (has_original ? 176 : 80) * kMebibyte;
  }
  misplace_file(large_path);
  misplace_file(small_path);
  const std::string other_path = generate_path(kDestinationShard);
  const Buffer content(std::string(8 * kMebibyte, 'y'));
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(cluster_.run_task(other_client_.write_file(other_path, content)));
    simulator_.run_for(300ms);
  }
  EXPECT_EQ(move_counts_.size(), 1);
  const Status status = cluster_.run_task(cluster_.get_admin().wait_for_rebalance(2s));
  ASSERT_FALSE(status);
  EXPECT_NE(status.error().message.find("no free space"), std::string::npos) << status.error().message;

  EXPECT_OK(cluster_.check_convergence());
  const EntryName name{kRootId, large_path.substr(1)};
  EXPECT_EQ(cluster_.run_task(client_.get_client().locate_file(name)).value().home, kDestinationShard);
}

TEST_F(LargeMoveTest, MoveThatDoesNotFitOnTheLeaderFinishesUnderAnotherOne) {
  std::string path = create_file(96 * kMebibyte);
  SimulatedServer& server = cluster_.get_server(kDestinationShard);
  SimulatedDrive& drive = server.get_drive();
  const auto get_replica = [&] { return *server.find_server()->find_replica_host()->get_status(kDestinationShard); };
  const Term term = get_replica().term();
  const uint64_t used_bytes = drive.get_used_bytes();
  drive.get_options().capacity_bytes = used_bytes + 80 * kMebibyte;
  misplace_file(path);
  ASSERT_TRUE(simulator_.run_until([&] { return !get_replica().is_serving(); }, 20s));
  EXPECT_LE(drive.get_used_bytes(), used_bytes + 16 * kMebibyte);
  EXPECT_TRUE(wait_for_moves(1, 60s));
  EXPECT_EQ(get_replica().term(), term + 1);
  EXPECT_OK(cluster_.check_convergence());
  EXPECT_TRUE(simulator_.run_until([&] { return get_replica().is_serving(); }, 20s));
}

class SlowLinkMoveTest : public LargeMoveTest, public testing::WithParamInterface<ShardId> {
 protected:
  // The clients have the default timeout.
  SlowLinkMoveTest() : LargeMoveTest({.server_count = 9, .client = {.handle_renewal_interval = 500ms}}) {}
};

INSTANTIATE_TEST_SUITE_P(, SlowLinkMoveTest, testing::Values(kSourceShard, kDestinationShard));

// One staging request takes more than a minute.
TEST_P(SlowLinkMoveTest, BusyFileMoves) {
  std::string content(20 * kMebibyte, 'x');
  std::string path = create_file(content.size());
  ASSERT_OK_AND_ASSIGN(auto file, cluster_.run_task(client_.open_file(path)));
  limit_link(GetParam(), kMebibyte / 4);
  int attempt_count = 0;
  cluster_.set_step_hook([&](ProtocolStep step) {
    attempt_count += step.name == "move.selected";
    return record_step(step);
  });
  misplace_file(path);
  TaskScope tasks;
  tasks.spawn(write_until_moved(*file, content, 4096, 500ms, /*appends=*/false));
  EXPECT_TRUE(wait_for_moves(1, 20min));
  EXPECT_EQ(attempt_count, 1);
}

class SilentDestinationTest : public LargeMoveTest {
 protected:
  // The timeout of any other call closes a silent connection, and the map's leader and a server's peers make such
  // calls.
  static ShardId select_source_shard(const proto::ClusterMap& map) {
    for (uint32_t server = 1;; ++server) {
      const auto has_both = [&](const proto::ShardRecord& shard) {
        return contains_id(shard.members(), server) && contains_id(shard.members(), kDestinationShard);
      };
      if (std::ranges::none_of(map.shards(), has_both) && !has_both(map.map_group())) return ShardId{server};
    }
  }

  void SetUp() override {
    limit_link(kDestinationShard, 12 * kMebibyte);
    ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
    const ShardId source_shard = select_source_shard(*map);
    path_ = create_file(content_.size(), source_shard);
    for (const uint32_t member : map->shards(kDestinationShard).members()) {
      if (contains_id(map->shards(source_shard).members(), member)) continue;
      processes_.push_back(&cluster_.get_server(member).get_process());
    }
    ASSERT_GE(processes_.size(), 2);
    ASSERT_OK_AND_ASSIGN(file_, cluster_.run_task(client_.open_file(path_)));
    misplace_file(path_);
    writer_.spawn(write_until_moved(*file_, content_, kMebibyte, 120ms, /*appends=*/true));
  }

  bool wait_for_write(Duration timeout) {
    return simulator_.run_until([this, size = content_.size()] { return content_.size() > size; }, timeout);
  }

  Task<> record_lock(ProtocolStep step) {
    was_locked_ |= step.name == "move.locked";
    return record_step(step);
  }

  void check_writes_during_pause() {
    ASSERT_TRUE(move_counts_.empty());
    for (SimulatedProcess* process : processes_) process->pause();
    for (int index = 0; index < 5; ++index) EXPECT_TRUE(wait_for_write(6s));
    for (SimulatedProcess* process : processes_) process->resume();
    ASSERT_TRUE(wait_for_moves(1, 300s));
    cluster_.run_task(writer_.wait_until_empty());
    ASSERT_OK(cluster_.run_task(file_->close()));
    EXPECT_TRUE(cluster_.run_task(other_client_.read_file(path_)).value().get_view() == content_);
  }

  std::string content_ = std::string(8 * kMebibyte, 'x');
  std::string path_;
  std::unique_ptr<OpenFile> file_;
  std::vector<SimulatedProcess*> processes_;
  bool was_locked_ = false;
  TaskScope writer_;
};

TEST_F(SilentDestinationTest, DelayedWritersContinue) {
  while (wait_for_write(500ms)) ASSERT_LT(content_.size(), 400 * kMebibyte);
  check_writes_during_pause();
}

TEST_F(SilentDestinationTest, LockedFileIsReleased) {
  cluster_.set_step_hook([this](ProtocolStep step) { return record_lock(step); });
  ASSERT_TRUE(simulator_.run_until([&] { return was_locked_; }, 60s));
  check_writes_during_pause();
}

class ManyShardsMoveTest : public LargeMoveTest {
 protected:
  ManyShardsMoveTest() : LargeMoveTest({.server_count = 3, .shards_per_server = 4}) {}
};

TEST_F(ManyShardsMoveTest, LimitHoldsForAServerThatLeadsAdditionalShards) {
  constexpr size_t kFileBytes = 10'000;
  limit_rebalance(2 * kFileBytes);
  cluster_.get_server(2).crash();
  for (size_t index = 0; index < 400; ++index) {
    const std::string path = fmt::format("/{}", index);
    ASSERT_OK(cluster_.run_task(client_.create_file(path, Buffer(std::string(kFileBytes, 'x')))));
    ASSERT_OK(cluster_.run_task(client_.rename(path, path + "-renamed")));
  }
  simulator_.run_for(5s);
  move_counts_.clear();
  simulator_.run_for(20s);
  EXPECT_NEAR(static_cast<double>(move_counts_.size()), 2 * 2 * 20, 8);
}

TEST_F(ManyShardsMoveTest, JoinMovesALinkedFileOnce) {
  constexpr size_t kDirectoryCount = 900;
  for (size_t index = 0; index < kDirectoryCount; ++index)
    ASSERT_OK(cluster_.run_task(client_.create_directory(fmt::format("/{}", index))));
  for (size_t index = 0; index < 400; ++index) {
    const auto select_path = [&](std::string_view name) {
      return fmt::format("/{}/{}-{}", simulator_.generate_random() % kDirectoryCount, name, index);
    };
    const std::string path = select_path("file");
    ASSERT_OK(cluster_.run_task(client_.create_file(path)));
    ASSERT_OK(cluster_.run_task(client_.link(path, select_path("link"))));
  }
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(3)));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().wait_for_rebalance(10min)));
  EXPECT_GT(move_counts_.size(), 400);
  EXPECT_EQ(std::ranges::count_if(move_counts_, [](const auto& item) { return item.second > 1; }), 0);
}

}  // namespace
}  // namespace hlfs
