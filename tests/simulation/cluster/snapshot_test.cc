// Snapshots of the whole file system.
#include <gmock/gmock.h>

#include "admin/cluster_restore.h"
#include "admin/snapshot_admin.h"
#include "client/tree_removal.h"
#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"
#include "fsck/rebuild.h"
#include "history/content.h"
#include "history/workload/operations.h"
#include "simulation/background_load.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"
#include "transfer/snapshot_restore.h"

namespace hlfs {
namespace {

constexpr size_t kFileBytes = 10'000;

class SnapshotTest : public testing::Test {
 protected:
  explicit SnapshotTest(SimulatedClusterOptions options = {}) : cluster_(std::move(options)) {}

  Status create(const std::string& name) { return cluster_.run_task(create_snapshot(admin_, name)); }
  Status remove(const std::string& name) { return cluster_.run_task(delete_snapshot(admin_, name)); }
  proto::SnapshotCatalog list_catalog() { return cluster_.run_task(list_snapshots(admin_)).value(); }
  PathClient open_snapshot(const std::string& name) {
    return PathClient(cluster_.add_client({.snapshot_name = name}).get_client());
  }
  uint64_t get_snapshot_bytes() { return cluster_.run_task(admin_.get_status()).value().snapshot_bytes; }

  void write_file(const std::string& path, const std::string& content) {
    ASSERT_OK(cluster_.run_task(live_.write_file(path, Buffer(std::string(content)))));
  }
  std::string read_file(PathClient& client, const std::string& path) {
    const Result<Buffer> content = cluster_.run_task(client.read_file(path));
    return content ? std::string(content->get_view()) : "error: " + describe_error(content.error());
  }
  Attributes get_attributes(PathClient& client, const std::string& path) {
    return cluster_.run_task(client.get_attributes(path, FinalSymlink::kNoFollow)).value();
  }
  void write_files(size_t file_count) {
    ASSERT_OK(cluster_.run_task(live_.create_directory("/run")));
    for (size_t index = 0; index < file_count; ++index)
      write_file(fmt::format("/run/{}", index), history::generate_content(index, kFileBytes));
  }
  void expect_files(PathClient client, size_t file_count) {
    EXPECT_EQ(cluster_.run_task(client.list_directory("/run")).value().size(), file_count);
    for (size_t index = 0; index < file_count; ++index)
      ASSERT_TRUE(read_file(client, fmt::format("/run/{}", index)) == history::generate_content(index, kFileBytes))
          << index;
  }
  void remove_run() { ASSERT_OK(cluster_.run_task(remove_tree(live_, "/run", progress_.name_count))); }
  Status restore_path(PathClient snapshot, const std::string& source, const std::string& target) {
    return cluster_.run_task(restore_from_snapshot(snapshot, live_, source, target, progress_));
  }
  int64_t count_retained_bytes(std::vector<uint32_t> shards) {
    const ClusterSnapshot status = cluster_.run_task(admin_.collect_snapshot()).value();
    int64_t byte_count = 0;
    for (const uint32_t shard : shards)
      byte_count +=
          find_leader(status.map->shards(shard), index_statuses(status)).report->state().retained_blob_bytes();
    return byte_count;
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  AdminClient& admin_ = cluster_.get_admin();
  PathClient live_{cluster_.add_client().get_client()};
  TransferProgress progress_;
};

TEST_F(SnapshotTest, DeletionsInEveryOrderKeepTheOtherVersions) {
  std::array order{0, 1, 2, 3};
  const auto make_content = [](int version) { return history::generate_content(version, kFileBytes); };
  do {
    for (int version = 0; version < 4; ++version) {
      write_file("/always", make_content(version));
      if (version % 2 == 0) write_file("/even", make_content(version));
      write_file(fmt::format("/only{}", version), "content");
      ASSERT_OK(create(std::to_string(version)));
      ASSERT_OK(cluster_.run_task(live_.unlink(fmt::format("/only{}", version))));
    }
    for (auto deleted = order.begin(); deleted != order.end(); ++deleted) {
      for (const int version : std::span(deleted, order.end())) {
        PathClient snapshot = open_snapshot(std::to_string(version));
        ASSERT_TRUE(read_file(snapshot, "/always") == make_content(version));
        ASSERT_TRUE(read_file(snapshot, "/even") == make_content(version / 2 * 2));
        ASSERT_EQ(read_file(snapshot, fmt::format("/only{}", version)), "content");
        ASSERT_EQ(cluster_.run_task(snapshot.list_directory("/")).value().size(), 3);
      }
      ASSERT_OK(remove(std::to_string(*deleted)));
      write_file("/always", make_content(9));
      simulator_.run_for(500ms);
    }
  } while (std::ranges::next_permutation(order).found);
  EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
}

Task<> create_files_in_order(PathClient& client, std::string prefix) {
  for (size_t index = 0;; ++index) EXPECT_OK(co_await client.create_file(fmt::format("{}/{}", prefix, index)));
}

// Each create involves one shard, so only the withheld replies order it with the markers, which arrive at varying
// times.
TEST_F(SnapshotTest, HasNoChangeWithoutItsPredecessors) {
  constexpr int kWriterCount = 16;
  TaskScope writers;
  for (int writer = 0; writer < kWriterCount; ++writer) {
    ASSERT_OK(cluster_.run_task(live_.create_directory(fmt::format("/{}", writer))));
    writers.spawn(create_files_in_order(live_, fmt::format("/{}", writer)));
  }
  cluster_.get_network().get_options().long_delay_probability = 0.05;
  cluster_.get_network().get_options().maximum_long_delay = 50ms;
  for (int index = 0; index < kMaximumSnapshotCount; ++index) ASSERT_OK(create(std::to_string(index)));
  writers.cancel_all();
  cluster_.heal_faults();
  for (int index = 0; index < kMaximumSnapshotCount; ++index) {
    PathClient snapshot = open_snapshot(std::to_string(index));
    for (int writer = 0; writer < kWriterCount; ++writer) {
      const auto entries = cluster_.run_task(snapshot.list_directory(fmt::format("/{}", writer))).value();
      for (const DirectoryEntry& entry : entries) ASSERT_LT(std::stoul(entry.name), entries.size());
    }
  }
}

TEST_F(SnapshotTest, RefusesChangesAndReportsItsDeletion) {
  write_files(1);
  ASSERT_OK(create("first"));
  PathClient snapshot = open_snapshot("first");
  EXPECT_ERROR(cluster_.run_task(snapshot.unlink("/run/0")), ErrorCode::kReadOnly);
  EXPECT_ERROR(cluster_.run_task(snapshot.create_file("/new")), ErrorCode::kReadOnly);
  EXPECT_ERROR(cluster_.run_task(snapshot.write_file("/run/0", Buffer(std::string("x")))), ErrorCode::kReadOnly);
  EXPECT_ERROR(cluster_.run_task(snapshot.rename("/run", "/other")), ErrorCode::kReadOnly);
  expect_files(live_, 1);
  ASSERT_OK(remove("first"));
  ASSERT_OK(create("first"));
  EXPECT_ERROR(cluster_.run_task(snapshot.read_file("/run/0")), ErrorCode::kSnapshotDeleted);
  EXPECT_ERROR(cluster_.run_task(snapshot.list_directory("/")), ErrorCode::kSnapshotDeleted);
}

TEST_F(SnapshotTest, RefusesInvalidRequests) {
  for (const std::string& name : std::vector<std::string>{"", std::string(65, 'a'), "a/b", "auto-1", "..", "@1"})
    EXPECT_ERROR(create(name), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(remove("missing"), ErrorCode::kNotFound);
  EXPECT_ERROR(cluster_.run_task(cluster_.start_client({.snapshot_name = "missing"}).get_client().connect()),
               ErrorCode::kNotFound);
  for (int index = 0; index < kMaximumSnapshotCount; ++index) ASSERT_OK(create(std::to_string(index)));
  EXPECT_ERROR(create("0"), ErrorCode::kExists);
  EXPECT_ERROR(create("further"), ErrorCode::kTooLarge);
}

TEST_F(SnapshotTest, GrowthsKeepOneCopyOfEachFile) {
  write_files(200);
  ASSERT_OK(create("before"));
  for (int growth = 0; growth < 2; ++growth) {
    ASSERT_OK(cluster_.run_task(cluster_.add_servers(2)));
    expect_files(open_snapshot("before"), 200);
    ASSERT_OK(cluster_.check_convergence());
    EXPECT_EQ(count_retained_bytes({0, 1, 2, 3, 4, 5}), 0);
  }
  remove_run();
  ASSERT_OK(cluster_.check_convergence());
  EXPECT_EQ(count_retained_bytes({0, 1, 2, 3, 4, 5, 6, 7}), 200 * kFileBytes);
  expect_files(open_snapshot("before"), 200);
  ASSERT_OK(remove("before"));
  EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
}

TEST_F(SnapshotTest, ContentOfDeletedFilesFollowsAGrowthAndARemoval) {
  write_files(200);
  ASSERT_OK(create("before"));
  remove_run();
  ASSERT_OK(cluster_.check_convergence());
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(4)));
  ASSERT_OK(cluster_.run_task(admin_.wait_for_rebalance(5min)));
  EXPECT_NEAR(count_retained_bytes({4, 5, 6, 7}), 100 * kFileBytes, 30 * kFileBytes);
  ASSERT_OK(cluster_.run_task(admin_.remove_servers({ServerId{0}, ServerId{1}, ServerId{4}})));
  ASSERT_OK(cluster_.run_task(admin_.wait_for_rebalance(5min)));
  for (const size_t index : {0, 1, 4}) cluster_.destroy_server(index);
  EXPECT_EQ(count_retained_bytes({0, 1, 4}), 0);
  EXPECT_EQ(count_retained_bytes({2, 3, 5, 6, 7}), 200 * kFileBytes);
  expect_files(open_snapshot("before"), 200);
  ASSERT_OK(remove("before"));
  EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
}

TEST_F(SnapshotTest, SurvivesAPowerLossAndAnEmptyDisk) {
  write_files(40);
  ASSERT_OK(create("before"));
  remove_run();
  ASSERT_OK(cluster_.check_convergence());
  for (size_t index = 0; index < 4; ++index) cluster_.get_server(index).crash(CrashMode::kPowerLoss);
  cluster_.get_server(1).get_drive().wipe();
  ASSERT_OK(cluster_.check_convergence());
  expect_files(open_snapshot("before"), 40);
}

TEST_F(SnapshotTest, FailsWithoutATraceWhileAShardIsUnavailable) {
  const ClusterMapHandle map = cluster_.fetch_map().value();
  const auto& map_members = map->map_group().members();
  // Two members of a shard, of which the map group has only one.
  uint32_t outsider = 0;
  while (contains_id(map_members, outsider)) ++outsider;
  const auto& members = map->shards(outsider).members();
  cluster_.get_server(outsider).get_process().pause();
  cluster_.get_server(members[members[0] == outsider ? 1 : 0]).get_process().pause();
  const Status status = create("blocked");
  EXPECT_ERROR(status, ErrorCode::kBusy);
  EXPECT_THAT(status.error().message, testing::HasSubstr("did not complete the request in time"));
  EXPECT_EQ(list_catalog().last_id(), 0);
  cluster_.heal_faults();
  EXPECT_OK(create("blocked"));
}

// The simulation's small batches would divide a deletion before its saved rows exceed a log entry.
class LargeBatchSnapshotTest : public SnapshotTest {
 protected:
  LargeBatchSnapshotTest() : SnapshotTest(make_options()) {}

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.batch_row_count = ShardOptions().batch_row_count;
    return options;
  }
};

TEST_F(LargeBatchSnapshotTest, SavesRowsThatExceedALogEntry) {
  Client& client = live_.get_client();
  const FileId file_id = get_file_id(cluster_.run_task(live_.create_file("/file")).value());
  const std::string value(64 << 10, 'v');
  for (int index = 0; index < 16; ++index)
    ASSERT_OK(cluster_.run_task(client.set_xattr(file_id, fmt::format("user.{}", index), value)));
  ASSERT_OK(create("before"));
  const uint64_t initial_count = get_event_counts()["snapshot.rows_saved_in_earlier_entry"];
  ASSERT_OK(cluster_.run_task(live_.unlink("/file")));
  ASSERT_OK(cluster_.check_convergence());
  EXPECT_GT(get_event_counts()["snapshot.rows_saved_in_earlier_entry"], initial_count);
  Client& snapshot = open_snapshot("before").get_client();
  for (int index = 0; index < 16; ++index)
    EXPECT_TRUE(cluster_.run_task(snapshot.get_xattr(file_id, fmt::format("user.{}", index))).value() == value);
}

TEST_F(SnapshotTest, TemporaryFilesTakeNoSpace) {
  write_files(1);
  ASSERT_OK(create("before"));
  const auto write_and_remove_files = [this](int first_index) {
    for (int index = first_index; index < first_index + 50; ++index) {
      write_file(fmt::format("/run/new{}", index), std::string(kFileBytes, 'x'));
      ASSERT_OK(cluster_.run_task(live_.unlink(fmt::format("/run/new{}", index))));
    }
    ASSERT_OK(cluster_.check_convergence());
  };
  write_and_remove_files(0);
  const uint64_t byte_count = get_snapshot_bytes();
  write_and_remove_files(50);
  EXPECT_EQ(get_snapshot_bytes(), byte_count);
  EXPECT_LT(byte_count, 2000);
}

TEST_F(SnapshotTest, ScheduleKeepsTheNewestOnesAndSurvivesAFailover) {
  ASSERT_OK(create("manual"));
  proto::SnapshotSchedule schedule;
  schedule.set_interval_ms(10'000);
  schedule.set_keep_count(kMaximumSnapshotCount);
  EXPECT_ERROR(cluster_.run_task(set_snapshot_schedule(admin_, schedule)), ErrorCode::kInvalidArgument);
  schedule.set_keep_count(3);
  ASSERT_OK(cluster_.run_task(set_snapshot_schedule(admin_, schedule)));
  simulator_.run_for(25s);
  cluster_.get_server(cluster_.fetch_map().value()->map_group().members(0)).crash();
  simulator_.run_for(60s);
  const proto::SnapshotCatalog catalog = list_catalog();
  ASSERT_EQ(catalog.snapshots_size(), 4);
  EXPECT_EQ(catalog.snapshots(0).name(), "manual");
  EXPECT_NEAR(to_seconds(Duration(catalog.snapshots(3).create_time() - catalog.snapshots(1).create_time())), 20, 1);
  EXPECT_GE(catalog.deletion_count(), 5);
}

TEST_F(SnapshotTest, StatusReportsAFailingSchedule) {
  for (int index = 0; index < kMaximumSnapshotCount; ++index) ASSERT_OK(create(std::to_string(index)));
  proto::SnapshotSchedule schedule;
  schedule.set_interval_ms(10'000);
  schedule.set_keep_count(1);
  ASSERT_OK(cluster_.run_task(set_snapshot_schedule(admin_, schedule)));
  const auto count_warnings = [this] {
    simulator_.run_for(15s);
    return std::ranges::count(cluster_.run_task(admin_.get_status()).value().problems, "SNAPSHOT_FAILED",
                              &Problem::code);
  };
  EXPECT_EQ(count_warnings(), 1);
  ASSERT_OK(remove("0"));
  ASSERT_OK(remove("1"));
  EXPECT_EQ(count_warnings(), 0);
}

TEST_F(SnapshotTest, RestoreLinksUnchangedSharedFilesAndCopiesTheOthers) {
  write_files(0);
  for (const std::string name : {"kept", "changed", "deleted"}) {
    write_file("/" + name, name);
    for (const char* suffix : {"", "2"}) ASSERT_OK(cluster_.run_task(live_.link("/" + name, "/run/" + name + suffix)));
  }
  ASSERT_OK(create("before"));
  EXPECT_ERROR(restore_path(open_snapshot("before"), "/run", "/run"), ErrorCode::kExists);
  remove_run();
  write_file("/changed", "later");
  ASSERT_OK(cluster_.run_task(live_.unlink("/deleted")));
  ASSERT_OK(restore_path(open_snapshot("before"), "/run", "/run/"));
  for (const std::string name : {"kept", "changed", "deleted"}) {
    EXPECT_EQ(read_file(live_, "/run/" + name), name);
    EXPECT_EQ(get_attributes(live_, "/run/" + name).file_id(), get_attributes(live_, "/run/" + name + "2").file_id());
    EXPECT_EQ(get_attributes(live_, "/run/" + name).link_count(), name == "kept" ? 3 : 2);
  }
  EXPECT_EQ(read_file(live_, "/changed"), "later");
  EXPECT_OK(cluster_.check_convergence());
}

TEST_F(SnapshotTest, FailedRestoreLeavesNothing) {
  write_files(300);
  ASSERT_OK(create("before"));
  remove_run();
  PathClient snapshot = open_snapshot("before");
  progress_.name_count = 0;
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn(store_result(restore_from_snapshot(snapshot, live_, "/run", "/run", progress_), status));
  while (progress_.name_count == 0) simulator_.run_for(100us);
  ASSERT_OK(cluster_.run_task(live_.create_directory("/run")));
  while (!status) simulator_.run_for(100ms);
  EXPECT_ERROR(*status, ErrorCode::kExists);
  EXPECT_EQ(cluster_.run_task(live_.list_directory("/")).value().size(), 1);
  expect_files(live_, 0);
}

TEST_F(SnapshotTest, CanceledRestoreLeavesNothing) {
  write_files(300);
  ASSERT_OK(create("before"));
  PathClient snapshot = open_snapshot("before");
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn(store_result(restore_from_snapshot(snapshot, live_, "/run", "/copy", progress_), status));
  ASSERT_TRUE(simulator_.run_until([&] { return progress_.name_count > 0; }, 1min));
  progress_.is_canceled = true;
  ASSERT_TRUE(simulator_.run_until([&] { return status.has_value(); }, 1min));
  EXPECT_ERROR(*status, ErrorCode::kCanceled);
  EXPECT_EQ(cluster_.run_task(live_.list_directory("/")).value().size(), 1);
}

class CutTimeoutTest : public SnapshotTest {
 protected:
  CutTimeoutTest() : SnapshotTest(make_options([this](uint64_t snapshot_id) { record_marker(snapshot_id); })) {}

  // The hook precedes the requests of the last round.
  void record_marker(uint64_t snapshot_id) {
    if (marked_ids_.empty()) cluster_.get_network().isolate(*coordinator_);
    marked_ids_.push_back(snapshot_id);
  }

  static SimulatedClusterOptions make_options(std::function<void(uint64_t)> snapshot_hook) {
    SimulatedClusterOptions options;
    options.server.cluster.snapshot_hook = std::move(snapshot_hook);
    return options;
  }

  SimulatedProcess* coordinator_ = nullptr;
  std::vector<uint64_t> marked_ids_;  // Of the attempts in which every shard has proposed its marker.
};

// The coordinator cannot tell whether such a shard has resumed before another shard's marker.
TEST_F(CutTimeoutTest, ShardThatResumesByItsTimeoutFailsTheAttempt) {
  const ExpectedEvents events{"snapshot.pause_timed_out", "snapshot.attempt_failed"};
  write_files(8);
  const ClusterSnapshot status = cluster_.run_task(admin_.collect_snapshot()).value();
  coordinator_ = &cluster_.get_server(find_leader(status.map->map_group(), index_statuses(status)).server->server_id())
                      .get_process();
  std::optional<Status> result;
  TaskScope tasks;
  tasks.spawn(store_result(create_snapshot(admin_, "first"), result));
  ASSERT_TRUE(simulator_.run_until([&] { return !marked_ids_.empty(); }, 1min));
  // The requests of the last round are delayed by more than the timeout, and by less than that of an election.
  simulator_.run_for(get_snapshot_pause_timeout(0) + 20ms);
  cluster_.heal_faults();
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 1min));
  ASSERT_OK(*result);
  ASSERT_EQ(marked_ids_.size(), 2);
  const proto::SnapshotCatalog catalog = list_catalog();
  ASSERT_EQ(catalog.snapshots_size(), 1);
  EXPECT_EQ(catalog.snapshots(0).id(), marked_ids_[1]);
  remove_run();
  expect_files(open_snapshot("first"), 8);
  ASSERT_OK(remove("first"));
  EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
}

// Shards return to different earlier times, between which files move, and snapshots are created and deleted.
class SnapshotAfterLossTest : public SnapshotTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kFileCount = 12;
  static constexpr int kServerCount = 6;

  SnapshotAfterLossTest() : SnapshotTest(make_options()) {}

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.seed = static_cast<uint64_t>(GetParam()), .server_count = kServerCount};
    options.server.shard.retention_interval = 500ms;
    options.server.replication.flush_interval = 1s;
    return options;
  }
  static std::string make_content(size_t index, int version) {
    // Two thirds of the files keep their content in each version.
    return history::generate_content(index * 100 + (version + index) / 3, kFileBytes);
  }
  void write_version(int version) {
    for (size_t index = 0; index < kFileCount; ++index) {
      if (version == 0 || (version + index) % 3 == 0)
        write_file(fmt::format("/{}", index), make_content(index, version));
    }
  }
  void create_version(int version) {
    write_version(version);
    ASSERT_OK(create(std::to_string(version)));
    if (version == 3) ASSERT_OK(remove("1"));
    proto::ChangeClusterRequest change;
    change.mutable_server_change()->set_server_id(simulator_.generate_integer(0, kServerCount - 1));
    change.mutable_server_change()->set_weight(2 + version);
    ASSERT_OK(cluster_.run_task(admin_.change_cluster(change)));
    simulator_.run_for(simulator_.generate_duration(1s, 8s));
  }
  void repair_and_check_snapshots(AdminClient& admin) {
    std::string output;
    ASSERT_OK(cluster_.run_task(rebuild_derived_rows(admin, {.accepts_missing_files = true},
                                                     [&output](const std::string& line) { output += line + "\n"; })));
    ASSERT_OK(cluster_.run_task(admin.wait_for_rebalance(10min)));
    simulator_.run_for(1min);
    ASSERT_OK_AND_ASSIGN(FsckReport report, cluster_.run_fsck());
    const size_t loss_kind_count = report.violation_counts.erase("snapshot_without_layer") +
                                   report.violation_counts.erase("snapshot_forward_without_target");
    ASSERT_TRUE(report.is_clean() && report.get_pending_count() + report.retained_count == 0)
        << describe_report(report);
    // No forward to a lost blob may lead to a new one.
    PathClient live(cluster_.add_client().get_client());
    for (int index = 0; index < 50; ++index)
      ASSERT_OK(cluster_.run_task(live.write_file(fmt::format("/new{}", index), Buffer(std::string(kFileBytes, 'x')))));

    size_t read_count = 0;
    const proto::SnapshotCatalog catalog = cluster_.run_task(list_snapshots(admin)).value();
    for (const proto::SnapshotRecord& record : catalog.snapshots()) {
      PathClient snapshot(cluster_.add_client({.snapshot_name = record.name(), .operation_timeout = 2s}).get_client());
      if (const auto entries = cluster_.run_task(snapshot.list_directory("/"))) EXPECT_EQ(entries->size(), kFileCount);
      for (size_t index = 0; index < kFileCount; ++index) {
        SCOPED_TRACE(fmt::format("snapshot {}, file {}", record.name(), index));
        const Result<Buffer> content = cluster_.run_task(snapshot.read_file(fmt::format("/{}", index)));
        if (content) {
          EXPECT_TRUE(content->get_view() == make_content(index, std::stoi(record.name())));
          ++read_count;
        } else {
          EXPECT_THAT(content.error().code, testing::AnyOf(ErrorCode::kCorruption, ErrorCode::kSnapshotDeleted))
              << describe_error(content.error());
          EXPECT_GT(loss_kind_count, 0);
          EXPECT_THAT(output, testing::HasSubstr(content.error().code == ErrorCode::kCorruption
                                                     ? fmt::format("incomplete snapshot='{}'", record.name())
                                                     : fmt::format("path='/{}'", index)));
        }
      }
    }
    EXPECT_GT(read_count, 0);

    ASSERT_OK(cluster_.run_task(create_snapshot(admin, "after")));
    ASSERT_OK(cluster_.run_task(live.unlink("/new0")));
    PathClient snapshot = open_snapshot("after");
    EXPECT_EQ(read_file(snapshot, "/new0"), std::string(kFileBytes, 'x'));
    ASSERT_OK(cluster_.run_task(delete_snapshot(admin, "after")));
    for (const proto::SnapshotRecord& record : catalog.snapshots())
      ASSERT_OK(cluster_.run_task(delete_snapshot(admin, record.name())));
    EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
    EXPECT_OK(cluster_.check_convergence());
  }
};

// Each server's image is from another time.
TEST_P(SnapshotAfterLossTest, ReadsAfterARestoreAreRightOrFail) {
  std::array<std::shared_ptr<const DriveImage>, kServerCount> images;
  for (int version = 0; version < kServerCount; ++version) {
    ASSERT_NO_FATAL_FAILURE(create_version(version));
    const size_t index = (GetParam() + version) % kServerCount;
    images[index] = cluster_.get_server(index).get_drive().save_image();
  }
  for (size_t index = 0; index < kServerCount; ++index) cluster_.get_server(index).crash();
  for (size_t index = 0; index < kServerCount; ++index)
    cluster_.get_server(index).get_drive().restore_image(*images[index]);
  cluster_.heal_faults();
  SimulatedProcess& process = simulator_.add_process("restore");
  AdminClient admin(process, process.get_network(), {cluster_.get_server(0).get_process().get_address()});
  if (const auto result = cluster_.run_task(restore_cluster(process, admin)); !result) {
    ASSERT_THAT(result.error().message, testing::HasSubstr("may lack writes from before the backup"));
    ASSERT_EQ(result.error().code, ErrorCode::kNotFound);
    ASSERT_OK(cluster_.run_task(restore_cluster(process, admin, {.accepts_data_loss = true})));
  }
  repair_and_check_snapshots(admin);
}

// One member of a shard lags, and the other two lose their disks.
TEST_P(SnapshotAfterLossTest, ReadsAfterARecoveryAreRightOrFail) {
  use_three_voters(cluster_);
  const ClusterMapHandle map = cluster_.fetch_map().value();
  const auto& members = map->shards(GetParam() % kServerCount).members();
  const int lag_version = 2 + GetParam() / kServerCount % 3;
  for (int version = 0; version <= lag_version; ++version) {
    if (version == lag_version) cluster_.get_server(members[0]).crash();
    ASSERT_NO_FATAL_FAILURE(create_version(version));
  }
  const std::vector lost_ids{ServerId{members[1]}, ServerId{members[2]}};
  for (const ServerId id : lost_ids) {
    cluster_.get_server(id).crash();
    cluster_.get_server(id).get_drive().wipe();
  }
  cluster_.heal_faults();
  simulator_.run_for(5s);
  // In some seeds an empty server catches up by itself, and the command refuses it.
  const auto shards = cluster_.run_task(admin_.recover_without(lost_ids));
  if (!shards) ASSERT_THAT(shards.error().message, testing::HasSubstr("is up, not lost"));
  repair_and_check_snapshots(admin_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotAfterLossTest, testing::Range(0, 18));

class FullDiskSnapshotTest : public SnapshotTest {
 protected:
  FullDiskSnapshotTest() : SnapshotTest({.server_count = 1}) {}
};

TEST_F(FullDiskSnapshotTest, DeletionReturnsTheSpace) {
  const std::string content(32 << 20, 'x');
  write_file("/file", content);
  ASSERT_OK(create("before"));
  SimulatedDrive& drive = cluster_.get_server(0).get_drive();
  drive.get_options().capacity_bytes = drive.get_used_bytes() * 111 / 100;
  ASSERT_OK(cluster_.run_task(live_.unlink("/file")));
  simulator_.run_for(1min);
  EXPECT_ERROR(cluster_.run_task(live_.write_file("/new", Buffer(content.substr(0, 4 << 20)))), ErrorCode::kNoSpace);
  EXPECT_GE(get_snapshot_bytes(), content.size());
  ASSERT_OK(remove("before"));
  simulator_.run_for(1min);
  EXPECT_EQ(get_snapshot_bytes(), 0);
  write_file("/new", content.substr(0, 24 << 20));
}

TEST_F(SnapshotTest, KeepsNoContentOfAFileThatWasDeletedBeforeIt) {
  const ExpectedEvents events{"snapshot.unread_block_not_saved"};
  write_file("/file", std::string(kFileBytes, 'x'));
  const FileId file_id = get_file_id(get_attributes(live_, "/file"));
  ASSERT_OK(cluster_.run_task(live_.unlink("/file")));
  ASSERT_OK(create("after"));
  simulator_.run_for(10s);
  EXPECT_LT(get_snapshot_bytes(), kFileBytes / 10);
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(open_snapshot("after").get_client().open_file(file_id)));
  EXPECT_ERROR(cluster_.run_task(file->read(0, kFileBytes)), ErrorCode::kFileDeleted);
}

// The content of its files is in the rows, which a snapshot copies when they change.
class FullDiskSmallFileTest : public SnapshotTest {
 protected:
  static constexpr size_t kFileCount = 200;
  static constexpr uint64_t kTotalBytes = kFileCount * kFileBytes;

  FullDiskSmallFileTest() : SnapshotTest(make_options()) { write_files(kFileCount); }

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.server_count = 1};
    options.server.shard.inline_write_bytes = kFileBytes;
    return options;
  }
  // The reserve is 10%.
  void set_free_percent(uint64_t percent) {
    drive_.get_options().capacity_bytes = drive_.get_used_bytes() * 100 / (100 - percent);
    simulator_.run_for(1s);
  }
  void fill_drive() {
    write_file("/large", std::string(32 << 20, 'x'));
    simulator_.run_for(1min);
    set_free_percent(9);
  }
  uint64_t count_pending_residues() { return cluster_.run_fsck().value().pending_counts["residue"]; }

  SimulatedDrive& drive_ = cluster_.get_server(0).get_drive();
};

// Each new snapshot precedes the deletion of the oldest, as on a schedule.
TEST_F(FullDiskSmallFileTest, DeletedFilesAreNotCopiedAndEndWithTheirLastSnapshot) {
  const ExpectedEvents events{"snapshot.reclamation_postponed"};
  fill_drive();
  ASSERT_OK(create("monday"));
  remove_run();
  ASSERT_OK(create("tuesday"));
  simulator_.run_for(30s);
  EXPECT_LT(get_snapshot_bytes(), kTotalBytes / 10);
  EXPECT_EQ(count_pending_residues(), kFileCount);
  expect_files(open_snapshot("monday"), kFileCount);
  ASSERT_OK(remove("monday"));
  simulator_.run_for(30s);
  EXPECT_LT(get_snapshot_bytes(), kTotalBytes / 10);
  EXPECT_EQ(count_pending_residues(), 0);
}

TEST_F(FullDiskSmallFileTest, PostponedReclamationContinuesAfterARestartOnceThereIsSpace) {
  fill_drive();
  ASSERT_OK(create("daily"));
  remove_run();
  simulator_.run_for(30s);
  cluster_.get_server(0).crash();
  cluster_.get_server(0).start();
  simulator_.run_for(10s);
  ASSERT_EQ(count_pending_residues(), kFileCount);
  set_free_percent(50);
  simulator_.run_for(30s);
  EXPECT_EQ(count_pending_residues(), 0);
  EXPECT_GE(get_snapshot_bytes(), kTotalBytes);
  expect_files(open_snapshot("daily"), kFileCount);
}

TEST_F(FullDiskSmallFileTest, MergeOnlyErasesRowsUntilThereIsSpace) {
  const ExpectedEvents events{"snapshot.merge_postponed"};
  ASSERT_OK(create("monday"));
  ASSERT_OK(cluster_.run_task(live_.create_directory("/later")));
  for (size_t index = 0; index < kFileCount; ++index)
    write_file(fmt::format("/later/{}", index), history::generate_content(index, kFileBytes));
  ASSERT_OK(create("tuesday"));
  ASSERT_OK(create("wednesday"));
  remove_run();
  ASSERT_OK(cluster_.run_task(remove_tree(live_, "/later", progress_.name_count)));
  fill_drive();
  ASSERT_GE(get_snapshot_bytes(), 2 * kTotalBytes);
  ASSERT_OK(remove("tuesday"));
  ASSERT_OK(remove("wednesday"));
  simulator_.run_for(30s);
  EXPECT_LT(get_snapshot_bytes(), kTotalBytes * 3 / 2);
  expect_files(open_snapshot("monday"), kFileCount);
  set_free_percent(50);
  simulator_.run_for(30s);
  expect_files(open_snapshot("monday"), kFileCount);
  ASSERT_OK(remove("monday"));
  EXPECT_OK(cluster_.wait_for_snapshot_cleanup());
}

TEST_F(FullDiskSmallFileTest, EndOfTheReserveIsLeftForChangesThatFreeSpace) {
  const ExpectedEvents events{"snapshot.change_refused_for_reserve"};
  ASSERT_OK(create("daily"));
  write_file("/later", "content");
  fill_drive();
  set_free_percent(2);
  EXPECT_ERROR(cluster_.run_task(live_.unlink("/run/0")), ErrorCode::kNoSpace);
  EXPECT_OK(cluster_.run_task(live_.unlink("/later")));
  ASSERT_OK(remove("daily"));
  EXPECT_OK(cluster_.run_task(live_.unlink("/run/0")));
}

// A transaction that is held at `step` must be in a snapshot as a whole or not at all.
class SnapshotRaceTest : public testing::TestWithParam<const char*> {};

TEST_P(SnapshotRaceTest, EachSnapshotIsOneStateUnderLoadAndAGrowth) {
  SimulatedCluster cluster({.seed = std::string_view(GetParam()).size()});
  Simulator& simulator = cluster.get_simulator();
  BackgroundLoad load(cluster, kRootId, 3);
  load.populate_tree(cluster.add_client(), 150);
  for (int index = 0; index < 2; ++index) load.start_client();
  size_t step_count = 0;
  cluster.set_step_hook([&](ProtocolStep step) {
    if (step.name != GetParam()) return sleep_for(simulator, 0s);
    ++step_count;
    load.focus_on_file(step.file_id);
    return sleep_for(simulator, 50ms);
  });
  std::optional<Status> join_status;
  TaskScope tasks;
  tasks.spawn(store_result(cluster.add_servers(2), join_status));
  constexpr int kSnapshotCount = 12;
  for (int index = 0; index < kSnapshotCount; ++index) {
    const Instant deadline = simulator.get_time() + 2s;
    for (const size_t count = step_count; step_count == count && simulator.get_time() < deadline;)
      simulator.run_for(1ms);
    ASSERT_OK(cluster.run_task(create_snapshot(cluster.get_admin(), std::to_string(index))));
  }
  EXPECT_GT(step_count, 0);
  ASSERT_OK(load.stop());
  ASSERT_OK(cluster.check_convergence());
  for (int index = 0; index < kSnapshotCount; ++index)
    ASSERT_OK(cluster.run_task(cluster.record_snapshot(std::to_string(index))));
  EXPECT_OK(cluster.check_final_state());
}

INSTANTIATE_TEST_SUITE_P(Steps, SnapshotRaceTest,
                         testing::Values("operation.prepared", "operation.committed", "handoff.released",
                                         "handoff.prepared", "handoff.committed", "move.staged", "move.prepared",
                                         "move.committed", "repair.started"));

}  // namespace
}  // namespace hlfs
