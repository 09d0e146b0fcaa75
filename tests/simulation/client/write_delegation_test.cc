// `first_` holds write delegations, as a mount does, and `second_` recalls them.
#include "namespace/write_delegations.h"
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

constexpr auto kBuffering = proto::DELEGATION_MODE_BUFFERING;
constexpr auto kMapping = proto::DELEGATION_MODE_MAPPING;

class WriteDelegationTest : public ClientFixture, public FileObserver {
 protected:
  WriteDelegationTest() : ClientFixture({.server = {.cluster_id = 1}, .client = {.write_back_delay = 50min}}) {
    first_.get_client().set_file_observer(this);
  }

  void handle_foreign_change(FileId) override {}
  void finish_closes(FileId, Callback on_finished) override { on_finished(); }
  Task<> collect_held_writes(FileId) override { co_return; }
  Task<> collect_stores(FileId) override {
    if (!stores_.empty()) EXPECT_OK(co_await file_->write_masked(0, Buffer(std::exchange(stores_, {})), "\xff"));
  }
  Task<> collect_removed_stores(FileId, uint64_t, uint64_t) override { co_return; }
  Task<> drop_outdated_pages(FileId) override {
    co_await sleep_for(simulator_, drop_duration_);
    dropped_version_ = file_->get_cached_attributes().data_version();
  }
  void handle_missed_recall(FileId) override { ++missed_recall_count_; }

  void create_file(proto::DelegationMode mode) {
    const Attributes created =
        run_task(first_.get_client().create({kRootId, "file"}, {.delegation_mode = mode})).value();
    file_id_ = get_file_id(created);
    file_ = first_.get_client().open_file(created).value();
    file_->require_delegation(mode);
    file_->adopt_delegation(created);
  }
  void buffer_write(const char* content) {
    ASSERT_OK(run_task(file_->write(0, Buffer(content))));
    ASSERT_TRUE(file_->has_writes());
  }
  void expire_during_stopped_clocks() {
    SimulatedProcess& process = first_machine_.get_process();
    cluster_.get_network().isolate(process);
    process.pause(PauseMode::kStoppedClocks);
    EXPECT_EQ(read_file(), "");
    ASSERT_EQ(count_new_events("delegation.expired"), 1);
    cluster_.heal_faults();
    process.resume();
  }
  std::string read_file(const std::string& path = "/file") {
    return describe_content(run_task(second_.read_file(path)));
  }
  Attributes get_attributes() { return run_task(second_.get_client().get_attributes(file_id_)).value(); }
  ShardId find_home(const std::string& name) {
    return run_task(second_.get_client().locate_file({kRootId, name})).value().home;
  }

  FileId file_id_;
  std::unique_ptr<OpenFile> file_;
  std::string stores_;
  Duration drop_duration_{};
  uint64_t dropped_version_ = 0;
  int missed_recall_count_ = 0;
};

TEST_F(WriteDelegationTest, EachOpenRecallsTheBufferedWrites) {
  create_file(kBuffering);
  for (const char* content : {"one", "two"}) {
    buffer_write(content);
    EXPECT_EQ(read_file(), content);
  }
  EXPECT_EQ(count_new_events("delegation.recalled"), 2);
}

TEST_F(WriteDelegationTest, TwoHoldersWithBufferedWritesSetTheModifyTimeConcurrently) {
  create_file(kBuffering);
  ASSERT_OK_AND_ASSIGN(const std::unique_ptr<OpenFile> other_file, run_task(second_.get_client().open_file(file_id_)));
  other_file->require_delegation(kBuffering);
  ASSERT_OK(run_task(other_file->acquire_delegation()));
  buffer_write("one");
  ASSERT_OK(run_task(other_file->write(3, Buffer("two"))));
  std::vector<Task<Result<Attributes>>> changes;
  changes.push_back(first_.get_client().set_attributes(file_id_, {.modify_time = 1000}));
  changes.push_back(second_.get_client().set_attributes(file_id_, {.modify_time = 1000}));
  for (const Result<Attributes>& result : run_task(wait_for_all(std::move(changes)))) EXPECT_OK(result);
  EXPECT_EQ(read_file(), "onetwo");
  EXPECT_EQ(get_attributes().modify_time(), 1000);
}

TEST_F(WriteDelegationTest, LastWriteCarriesTheRelease) {
  create_file(kBuffering);
  buffer_write("one");
  file_->send_last_write();
  ASSERT_OK(run_task(file_->flush()));
  EXPECT_EQ(get_attributes().write_delegations_size(), 0);
  buffer_write("two");
  EXPECT_EQ(get_attributes().write_delegations_size(), 1);
  EXPECT_EQ(read_file(), "two");
  buffer_write("three");
  EXPECT_EQ(read_file(), "three");
}

TEST_F(WriteDelegationTest, RenameCarriesTheRelease) {
  create_file(kMapping);
  file_.reset();
  ASSERT_OK_AND_ASSIGN(const Attributes renamed,
                       run_task(first_.get_client().rename({kRootId, "file"}, {kRootId, "result"})));
  EXPECT_EQ(renamed.write_delegations_size(), 0);
}

TEST_F(WriteDelegationTest, ClosedFileIsReleasedWithoutAChangeOfItsTimes) {
  create_file(kMapping);
  const Timestamp change_time = get_attributes().change_time();
  file_.reset();
  simulator_.run_for(1s);
  EXPECT_EQ(get_attributes().write_delegations_size(), 0);
  EXPECT_EQ(get_attributes().change_time(), change_time);
}

TEST_F(WriteDelegationTest, DelayedReleaseKeepsALaterAcquisition) {
  create_file(kBuffering);
  file_.reset();
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  file_->require_delegation(kBuffering);
  ASSERT_OK(run_task(file_->acquire_delegation()));
  simulator_.run_for(1s);
  buffer_write("one");
  EXPECT_EQ(read_file(), "one");
}

TEST_F(WriteDelegationTest, RecallReplacesALostRelease) {
  create_file(kBuffering);
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).crash();
  file_.reset();
  simulator_.run_for(5s);
  cluster_.heal_faults();
  ASSERT_EQ(run_task(first_.get_attributes("/file")).value().write_delegations_size(), 1);
  EXPECT_EQ(read_file(), "");
  EXPECT_EQ(get_attributes().write_delegations_size(), 0);
}

TEST_F(WriteDelegationTest, DelegationSurvivesAFailover) {
  create_file(kBuffering);
  buffer_write("one");
  simulator_.run_for(1min);
  cluster_.get_server(find_home("file")).crash(CrashMode::kPowerLoss);
  EXPECT_EQ(read_file(), "one");
}

TEST_F(WriteDelegationTest, DelegationMovesWithItsFile) {
  create_file(kBuffering);
  buffer_write("one");
  std::string name = "file";
  for (const ShardId first_home = find_home(name); find_home(name) == first_home; name += '0') {
    ASSERT_OK(run_task(second_.get_client().rename({kRootId, name}, {kRootId, name + '0'})));
    simulator_.run_for(30s);
  }
  ASSERT_TRUE(file_->has_writes());
  EXPECT_EQ(read_file("/" + name), "one");
}

TEST_F(WriteDelegationTest, TruncationAndExplicitTimeFollowEarlierChanges) {
  create_file(kMapping);
  buffer_write("former");
  ASSERT_OK(run_task(second_.set_attributes("/file", {.size = 3})));
  stores_ = "new";
  ASSERT_OK(run_task(second_.set_attributes("/file", {.modify_time = 1})));
  EXPECT_EQ(read_file(), "new");
  EXPECT_EQ(get_attributes().modify_time(), 1);
}

TEST_F(WriteDelegationTest, FlushWaitsForASlowDropOfOutdatedPages) {
  create_file(kMapping);
  drop_duration_ = 40s;
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("new"))));
  EXPECT_EQ(dropped_version_, get_attributes().data_version());
  ASSERT_OK(run_task(file_->confirm_delegation()));
  EXPECT_EQ(missed_recall_count_, 0);
}

TEST_F(WriteDelegationTest, ExpiredHolderKeepsItsWritesAndLearnsOfAMissedRecall) {
  create_file(kMapping);
  for (const bool has_foreign_write : {false, true}) {
    buffer_write("one");
    cluster_.get_network().isolate(first_machine_.get_process());
    ASSERT_OK_AND_ASSIGN(const auto other_file, run_task(second_.open_file("/file")));
    if (has_foreign_write) ASSERT_OK(run_task(other_file->write(3, Buffer("two"))));
    ASSERT_OK(run_task(other_file->close()));
    cluster_.heal_faults();
    ASSERT_OK(run_task(file_->flush()));
    simulator_.run_for(20s);
    EXPECT_EQ(missed_recall_count_ != 0, has_foreign_write);
    EXPECT_EQ(get_attributes().write_delegations_size(), 1);
  }
  EXPECT_EQ(count_new_events("delegation.expired"), 2);
  EXPECT_EQ(read_file(), "onetwo");
}

TEST_F(WriteDelegationTest, OpenSeesTheWritesThatFollowAnExpiry) {
  create_file(kBuffering);
  cluster_.get_network().isolate(first_machine_.get_process());
  EXPECT_EQ(read_file(), "");
  ASSERT_EQ(count_new_events("delegation.expired"), 1);
  cluster_.heal_faults();
  ASSERT_OK(run_task(file_->write(0, Buffer("one"))));
  EXPECT_FALSE(file_->has_writes());
  EXPECT_EQ(read_file(), "one");
  ASSERT_OK(run_task(file_->write(0, Buffer("two"))));
  simulator_.run_for(5s);
  buffer_write("three");
  EXPECT_EQ(read_file(), "three");
}

TEST_F(WriteDelegationTest, OpenSeesTheFirstWriteOfAnIdleClientAfterStoppedClocks) {
  create_file(kBuffering);
  simulator_.run_for(200ms);
  expire_during_stopped_clocks();
  ASSERT_OK(run_task(file_->write(0, Buffer("one"))));
  EXPECT_EQ(read_file(), "one");
}

TEST_F(WriteDelegationTest, WriteThatPrecedesAnyMessageAfterStoppedClocksIsSentEarly) {
  create_file(kBuffering);
  expire_during_stopped_clocks();
  ASSERT_OK(run_task(file_->write(0, Buffer("one"))));
  simulator_.run_for(400ms);  // Includes a retransmission, and precedes the first renewal.
  EXPECT_EQ(read_file(), "one");
}

TEST_F(WriteDelegationTest, OnlyTheFirstWriteOfAnOutageWaitsForAProbe) {
  create_file(kBuffering);
  cluster_.get_network().isolate(first_machine_.get_process());
  simulator_.run_for(200ms);
  const Instant start_time = simulator_.get_time();
  for (int count = 0; count < 10; ++count) {
    buffer_write("one");
    simulator_.run_for(100ms);
  }
  EXPECT_LT(simulator_.get_time() - start_time, 1400ms);
  cluster_.heal_faults();
}

TEST_F(WriteDelegationTest, ClientBeyondTheLimitCommitsEachWrite) {
  create_file(kBuffering);
  std::vector<std::unique_ptr<OpenFile>> files;
  for (int count = 1; count <= kMaximumDelegationCount; ++count) {
    OpenFile& file = *files.emplace_back(run_task(cluster_.add_client().get_client().open_file(file_id_)).value());
    file.require_delegation(kBuffering);
    ASSERT_OK(run_task(file.acquire_delegation()));
    ASSERT_OK(run_task(file.append(Buffer("x"))));
    EXPECT_EQ(file.has_writes(), count < kMaximumDelegationCount);
  }
  EXPECT_EQ(read_file(), std::string(kMaximumDelegationCount, 'x'));
}

}  // namespace
}  // namespace hlfs
