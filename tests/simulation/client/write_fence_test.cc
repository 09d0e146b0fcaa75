// `first_` buffers writes as a mount does, and is cut off while `second_` changes the file.
#include <ctime>

#include "namespace/change_history.h"
#include "simulation/client/client_fixture.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

class WriteFenceTest : public ClientFixture, public FileObserver {
 protected:
  static constexpr Duration kTimeout = 1min;
  static constexpr int kRecordCount = 2 * kMaximumChangedRangeCount;

  explicit WriteFenceTest(ShardOptions shard = {})
      : ClientFixture(
            {.server = {.cluster_id = 1, .shard = std::move(shard)}, .client = {.operation_timeout = kTimeout}}) {
    first_.get_client().set_file_observer(this);
  }

  void handle_foreign_change(FileId) override {}
  void finish_closes(FileId, Callback on_finished) override { on_finished(); }
  Task<> collect_held_writes(FileId) override { co_return; }
  Task<> collect_stores(FileId file_id) override { return drop_outdated_pages(file_id); }
  Task<> collect_removed_stores(FileId, uint64_t, uint64_t) override { co_return; }
  Task<> drop_outdated_pages(FileId) override {
    if (!stores_.empty()) EXPECT_OK(co_await file_->write_masked(0, Buffer(std::exchange(stores_, {})), "\x03"));
  }
  void handle_missed_recall(FileId) override {}

  std::unique_ptr<OpenFile> open_with_delegation(PathClient& client, const char* path,
                                                 proto::DelegationMode mode = proto::DELEGATION_MODE_BUFFERING) {
    std::unique_ptr<OpenFile> file = run_task(client.open_file(path)).value();
    file->require_delegation(mode);
    EXPECT_OK(run_task(file->acquire_delegation()));
    return file;
  }
  void create_file(const std::string& content, proto::DelegationMode mode = proto::DELEGATION_MODE_BUFFERING) {
    ASSERT_OK(run_task(second_.write_file("/file", Buffer(content))));
    file_ = open_with_delegation(first_, "/file", mode);
    ASSERT_OK_AND_ASSIGN(other_file_, run_task(second_.open_file("/file")));
  }
  void start_partition() { cluster_.get_network().isolate(first_machine_.get_process()); }
  void buffer_write(uint64_t offset, const char* content) {
    ASSERT_OK(run_task(file_->write(offset, Buffer(content))));
  }
  void commit_other_write(uint64_t offset, const char* content) {
    ASSERT_OK(run_task(other_file_->write(offset, Buffer(content))));
    ASSERT_OK(run_task(other_file_->flush()));
  }
  // As the close of a duplicate descriptor does.
  void release_delegation_early() {
    buffer_write(0, "header");
    file_->send_last_write();
    ASSERT_OK(run_task(file_->flush()));
  }
  // Returns the result of a write whose acquisition of the delegation waits for 20 s, and for `change_file`.
  Status write_across_partition(uint64_t offset, const char* content, const std::function<void()>& change_file) {
    start_partition();
    std::optional<Status> status;
    TaskScope scope;
    scope.spawn(store_result(file_->write(offset, Buffer(content)), status));
    change_file();
    simulator_.run_for(20s);
    cluster_.heal_faults();
    simulator_.run_for(kTimeout);
    return status.value();
  }
  void step_server_clocks(Duration step, Duration wait = 1min) {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index)
      cluster_.get_server(index).get_process().step_wall_clock(step);
    simulator_.run_for(wait);
  }
  void commit_other_records() {
    for (uint64_t index = 0; index < kRecordCount; ++index) commit_other_write(2 * index, "2");
  }
  Status heal_and_flush() {
    cluster_.heal_faults();
    return run_task(file_->flush());
  }
  std::string read_file(const char* path = "/file") { return describe_content(run_task(second_.read_file(path))); }

  std::unique_ptr<OpenFile> file_;
  std::unique_ptr<OpenFile> other_file_;
  std::string stores_;
};

// The log of a file's changes keeps no segment, so they are merged.
class MergedRangeFenceTest : public WriteFenceTest {
 protected:
  MergedRangeFenceTest() : WriteFenceTest({.maximum_change_segment_count = 0}) {}
};

TEST_F(WriteFenceTest, RewrittenFileKeepsItsContent) {
  create_file("");
  start_partition();
  buffer_write(0, "first");
  buffer_write(100, "first");
  ASSERT_OK(run_task(file_->append(Buffer("first"))));
  ASSERT_OK(run_task(other_file_->truncate(0)));
  commit_other_write(0, "retry");
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "retry");
  EXPECT_EQ(count_new_events("delegation.write_fenced"), 3);
  EXPECT_ERROR(first_.get_client().check_lost_writes(), ErrorCode::kWriteFenced);
  buffer_write(0, "third");
  ASSERT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file(), "third");
}

TEST_F(WriteFenceTest, OtherRangesAndAppendsAreStoredBesideARefusedWrite) {
  create_file("......");
  start_partition();
  buffer_write(0, "11");
  buffer_write(4, "11");
  ASSERT_OK(run_task(file_->append(Buffer("1"))));
  simulator_.run_for(1s);
  commit_other_write(1, "222");  // No recall precedes it.
  commit_other_write(6, "2");
  simulator_.run_for(15s);
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), ".2221121");
}

TEST_F(WriteFenceTest, LateWriteReplacesAnEarlierChange) {
  create_file("");
  start_partition();
  commit_other_write(0, "one");
  simulator_.run_for(1s);
  buffer_write(0, "two");
  simulator_.run_for(20s);
  ASSERT_EQ(read_file(), "one");
  EXPECT_OK(heal_and_flush());
  EXPECT_EQ(read_file(), "two");
}

TEST_F(WriteFenceTest, LaterChangeSupersedesOnlyItsBytesWhileNoDelegationHasExpired) {
  create_file("");
  start_partition();
  buffer_write(0, "111111");
  simulator_.run_for(1s);
  commit_other_write(1, "22");
  simulator_.run_for(10s);
  EXPECT_OK(heal_and_flush());
  EXPECT_EQ(read_file(), "122111");
}

TEST_F(MergedRangeFenceTest, MergedRangesFenceAHolderThatNobodyHasRemoved) {
  create_file("");
  start_partition();
  buffer_write(0, "old");
  simulator_.run_for(1s);
  for (uint64_t index = 0; index < kRecordCount; ++index) commit_other_write(100 * index, "new");
  simulator_.run_for(30s);
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file().substr(0, 3), "new");
}

TEST_F(MergedRangeFenceTest, ExpiryOfAnotherHolderFencesNothing) {
  create_file(std::string(2 * kRecordCount, '.'));
  SimulatedClient& third_machine = cluster_.add_client();
  PathClient third(third_machine.get_client());
  const std::unique_ptr<OpenFile> third_file = open_with_delegation(third, "/file");
  cluster_.get_network().isolate(third_machine.get_process());
  simulator_.run_for(20s);
  buffer_write(1, "1");
  commit_other_records();
  ASSERT_EQ(count_new_events("delegation.expired"), 1);
  ASSERT_TRUE(file_->has_writes());
  EXPECT_OK(heal_and_flush());
  EXPECT_EQ(read_file().substr(0, 4), "212.");
}

TEST_F(WriteFenceTest, WriteThatWaitsForItsDelegationIsFenced) {
  create_file("");
  release_delegation_early();
  const auto rewrite_file = [this] { ASSERT_OK(run_task(second_.write_file("/file", Buffer("retry")))); };
  EXPECT_ERROR(write_across_partition(0, "first", rewrite_file), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "retry");
}

TEST_F(MergedRangeFenceTest, WriteThatWaitsForItsDelegationIsFenced) {
  create_file("");
  release_delegation_early();
  EXPECT_ERROR(write_across_partition(0, "1", [this] { commit_other_records(); }), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file().substr(0, 2), "2e");
}

TEST_F(WriteFenceTest, WriteThatWaitsForItsDelegationIsStoredBetweenLaterChanges) {
  create_file("");
  release_delegation_early();
  commit_other_write(1, "0");
  simulator_.run_for(3s);
  EXPECT_OK(write_across_partition(1, "1", [this] { commit_other_records(); }));
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file().substr(0, 4), "212d");
}

TEST_F(WriteFenceTest, ManyChangesFenceExactlyTheirBytesAfterAnExpiry) {
  create_file(std::string(2 * kRecordCount, '.'));
  start_partition();
  for (uint64_t offset = 0; offset < 2 * kRecordCount; offset += 5) buffer_write(offset, "1");
  simulator_.run_for(20s);
  commit_other_records();
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  std::string expected;
  for (int offset = 0; offset < 2 * kRecordCount; ++offset) expected += offset % 2 == 0 ? '2' : ".1"[offset % 5 == 0];
  EXPECT_EQ(read_file(), expected);
  EXPECT_OK(cluster_.check_convergence());
}

TEST_F(WriteFenceTest, TruncationStillFencesAfterManyChanges) {
  create_file("");
  commit_other_records();
  start_partition();
  buffer_write(1, "1");
  ASSERT_OK(run_task(other_file_->truncate(0)));
  commit_other_records();
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file()[1], '\0');
}

TEST_F(WriteFenceTest, WriteAfterAPauseWithStoppedClocksReplacesAChangeDuringThePause) {
  create_file("");
  other_file_ = open_with_delegation(second_, "/file");
  buffer_write(0, "1");
  ASSERT_OK(run_task(file_->flush()));
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(11s);
  commit_other_write(0, "2");
  simulator_.run_for(1s);
  first_machine_.get_process().resume();
  buffer_write(0, "3");
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file(), "3");
}

TEST_F(WriteFenceTest, WriteBeforeAPauseWithStoppedClocksIsFenced) {
  create_file("");
  other_file_ = open_with_delegation(second_, "/file");
  buffer_write(0, "1");
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(11s);
  commit_other_write(0, "2");
  first_machine_.get_process().resume();
  std::ignore = run_task(file_->flush());
  EXPECT_EQ(read_file(), "2");
}

TEST_F(MergedRangeFenceTest, LaterRecordsDoNotFenceAnEarlierOne) {
  create_file("");
  commit_other_write(0, "header");
  simulator_.run_for(5s);
  start_partition();
  buffer_write(0, "HEADER");
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    simulator_.run_for(2s);
    commit_other_write(6 + index, "2");
  }
  EXPECT_OK(heal_and_flush());
  EXPECT_EQ(read_file(), "HEADER" + std::string(kRecordCount, '2'));
}

TEST_F(MergedRangeFenceTest, MergedRangesFenceOnlyTheirAllocatedBytes) {
  create_file("");
  start_partition();
  buffer_write(10'000, "hole");
  buffer_write(40'000, "late");
  simulator_.run_for(20s);
  for (uint64_t index = 0; index < kRecordCount; ++index) commit_other_write(20'000 * index, "kept");
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  const std::string content = read_file();
  EXPECT_EQ(content.substr(10'000, 4), "hole");
  EXPECT_EQ(content.substr(40'000, 4), "kept");
}

TEST_F(MergedRangeFenceTest, InterleavedRecordsSurviveAnOutageOfTheCluster) {
  create_file(std::string(2 * kRecordCount, '.'));
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).crash();
  buffer_write(1, "1");
  simulator_.run_for(30s);
  cluster_.heal_faults();
  first_machine_.get_process().pause();
  commit_other_records();
  first_machine_.get_process().resume();
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file().substr(0, 4), "212.");
}

TEST_F(WriteFenceTest, InterleavedStoresDoNotFenceEachOther) {
  for (const size_t size : {8, 8 * kRecordCount}) {
    create_file(std::string(size, '.'));
    start_partition();
    ASSERT_OK(run_task(file_->write_masked(0, Buffer(std::string(size, '1')), std::string(size / 8, '\xaa'))));
    simulator_.run_for(1s);
    ASSERT_OK(run_task(other_file_->write_masked(0, Buffer(std::string(size, '2')), std::string(size / 8, '\x55'))));
    simulator_.run_for(11s);
    EXPECT_OK(heal_and_flush());
    EXPECT_EQ(read_file().substr(size - 8), "21212121");
  }
}

TEST_F(WriteFenceTest, StoreIsFencedAlthoughItsWritebackFollowsThePartition) {
  create_file("........", proto::DELEGATION_MODE_MAPPING);
  start_partition();
  stores_ = "11......";
  simulator_.run_for(3s);
  commit_other_write(0, "22");
  cluster_.heal_faults();
  simulator_.run_for(30s);
  ASSERT_EQ(stores_, "");
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "22......");
  ASSERT_OK(run_task(file_->write_masked(0, Buffer("33......"), "\x03")));
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file(), "33......");
}

TEST_F(WriteFenceTest, StoreIsFencedAlthoughTheRecallOfALaterChangeArrives) {
  create_file("........", proto::DELEGATION_MODE_MAPPING);
  stores_ = "11......";
  for (size_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_network().partition_one_way(first_machine_.get_process(), cluster_.get_server(index).get_process());
  simulator_.run_for(100ms);
  commit_other_write(0, "22");
  ASSERT_EQ(stores_, "");
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "22......");
}

TEST_F(WriteFenceTest, LateStoreReplacesAChangeThatItsMappingHasSeen) {
  create_file("........", proto::DELEGATION_MODE_MAPPING);
  commit_other_write(0, "11");
  start_partition();
  simulator_.run_for(20s);
  ASSERT_OK(run_task(file_->write_masked(0, Buffer("22......"), "\x03")));
  EXPECT_OK(heal_and_flush());
  EXPECT_EQ(read_file(), "22......");
}

TEST_F(WriteFenceTest, RetryKeepsItsOutputAfterThePauseOfALibraryClient) {
  for (const PauseMode mode : {PauseMode::kRunningClocks, PauseMode::kStoppedClocks}) {
    // The first round creates the file, and the second one truncates it.
    ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file", {.may_create = true, .truncates = true})));
    buffer_write(0, "first attempt");
    ASSERT_TRUE(file_->has_writes());
    first_machine_.get_process().pause(mode);
    simulator_.run_for(20s);
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("retry"))));
    first_machine_.get_process().resume();
    EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
    EXPECT_EQ(read_file(), "retry");
  }
}

TEST_F(WriteFenceTest, OvertakenWriteOfALibraryClientIsRefusedAsAWhole) {
  ASSERT_OK(run_task(second_.write_file("/file", Buffer(std::string(2 * kRecordCount, '.')))));
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  ASSERT_OK_AND_ASSIGN(other_file_, run_task(second_.open_file("/file")));
  buffer_write(0, "1");
  EXPECT_FALSE(file_->has_writes());
  buffer_write(2, "1111");
  ASSERT_OK(run_task(file_->append(Buffer("1"))));
  start_partition();
  simulator_.run_for(20s);
  commit_other_records();
  EXPECT_ERROR(heal_and_flush(), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file().substr(0, 8), "2.2.2.2.");
  EXPECT_TRUE(read_file().ends_with("2.1"));
}

TEST_F(WriteFenceTest, LibraryWriteAfterAPauseWithStoppedClocksIsStored) {
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("1"))));
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  simulator_.run_for(100ms);
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(20s);
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("2"))));
  simulator_.run_for(1s);
  first_machine_.get_process().resume();
  buffer_write(0, "3");
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file(), "3");
}

TEST_F(WriteFenceTest, FirstLibraryWriteAfterAPauseWithStoppedClocksNeedsNoIdleTime) {
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file", {.must_create = true})));
  for (const std::string operation : {"extension", "overwrite", "append"}) {
    SCOPED_TRACE(operation);
    ASSERT_OK(run_task(file_->truncate(operation == "overwrite" ? 1 : 0)));
    first_machine_.get_process().pause(PauseMode::kStoppedClocks);
    simulator_.run_for(20s);
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("2"))));
    simulator_.run_for(1s);
    first_machine_.get_process().resume();
    EXPECT_OK(run_task(operation == "append" ? file_->append(Buffer("3")) : file_->write(0, Buffer("3"))));
    EXPECT_OK(run_task(file_->flush()));
    EXPECT_EQ(read_file(), operation == "append" ? "23" : "3");
  }
}

TEST_F(WriteFenceTest, LibraryWriteWithAClockFarBehindReplacesTheChangesThatItsClientHasSeen) {
  HybridClock& clock = first_.get_client().get_router().get_clock();
  const auto observe_wrong_server = [&] {
    clock.observe_wall_time({clock.get_wall_time() - Duration(2h).count()}, first_machine_.get_process().get_time());
  };
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("...."))));
  ASSERT_OK_AND_ASSIGN(other_file_, run_task(second_.open_file("/file")));
  commit_other_write(3, "2");
  ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(first_.get_attributes("/file")));
  observe_wrong_server();
  file_ = first_.get_client().open_file(attributes).value();
  buffer_write(0, "1");
  observe_wrong_server();
  buffer_write(3, "1");
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file(), "1..1");
}

TEST_F(WriteFenceTest, RetryKeepsItsOutputInAFileWhoseChangeTimeIsInTheFuture) {
  step_server_clocks(2h);
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("....."))));
  step_server_clocks(-2h);
  ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(first_.get_attributes("/file")));
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  ASSERT_OK(run_task(file_->truncate(0)));
  buffer_write(0, "first");
  ASSERT_GT(Duration(attributes.change_time() - first_.get_client().get_router().get_clock().generate_timestamp()), 1h);
  first_machine_.get_process().pause();
  simulator_.run_for(20s);
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("retry"))));
  first_machine_.get_process().resume();
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "retry");
}

TEST_F(WriteFenceTest, LateWriteReplacesKnownChangesWhoseTimesAreInTheFuture) {
  step_server_clocks(2h);
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("first"))));
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("other"))));
  step_server_clocks(-2h);
  file_ = open_with_delegation(first_, "/file", proto::DELEGATION_MODE_MAPPING);
  start_partition();
  buffer_write(3, "11");
  stores_ = "33";
  simulator_.run_for(12s);
  EXPECT_OK(heal_and_flush());
  simulator_.run_for(5s);
  EXPECT_OK(run_task(file_->flush()));
  EXPECT_EQ(read_file(), "33h11");
}

TEST_F(WriteFenceTest, RetryKeepsItsOutputInAFileThatWasOpenDuringAStepBack) {
  for (const bool is_paused_during_step : {false, true}) {
    step_server_clocks(2h);
    ASSERT_OK(run_task(first_.write_file("/file", Buffer("....."))));
    ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
    if (!is_paused_during_step) step_server_clocks(-2h);
    buffer_write(0, "first");
    first_machine_.get_process().pause();
    step_server_clocks(is_paused_during_step ? -2h : 0h);
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("retry"))));
    first_machine_.get_process().resume();
    EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
    EXPECT_EQ(read_file(), "retry");
    file_.reset();
  }
}

TEST_F(WriteFenceTest, WriteDuringAStepBackReplacesAnEarlierChangeOrFails) {
  for (Duration delay = 0s; delay < 2s; delay += 100ms) {
    step_server_clocks(2h);
    create_file(".....");
    commit_other_write(0, "older");
    step_server_clocks(-2h, delay);
    ASSERT_OK(run_task(first_.get_attributes("/")));
    buffer_write(0, "newer");
    const bool is_stored = run_task(file_->flush()).has_value();
    EXPECT_EQ(read_file(), is_stored ? "newer" : "older") << "delay_ms=" << delay / 1ms;
    file_.reset();
    other_file_.reset();
    simulator_.run_for(1min);
  }
}

class EarlierRestartFenceTest : public WriteFenceTest,
                                public testing::WithParamInterface<std::tuple<Duration, Duration, Duration>> {};

TEST_P(EarlierRestartFenceTest, RetryKeepsItsOutput) {
  const auto [idle_duration, outage_duration, resume_delay] = GetParam();
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("....."))));
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  simulator_.run_for(idle_duration);
  buffer_write(0, "first");
  first_machine_.get_process().pause();
  for (size_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_server(index).crash(CrashMode::kPowerLoss);
  step_server_clocks(-5min, outage_duration);
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).start();
  simulator_.run_for(10s);
  PathClient retry(cluster_.add_client().get_client());
  ASSERT_OK(run_task(retry.write_file("/file", Buffer("retry"))));
  simulator_.run_for(resume_delay);
  first_machine_.get_process().resume();
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "retry");
}

// After an hour, the wall clocks have reached the cluster's time.
INSTANTIATE_TEST_SUITE_P(, EarlierRestartFenceTest,
                         testing::Values(std::tuple(10min, 2min, 0s), std::tuple(8s, 15s, 0s), std::tuple(8s, 15s, 1h),
                                         std::tuple(10min, 2min, 1h)));

TEST_F(WriteFenceTest, LibraryWriteFollowsAConcurrentChangeOnlyAfterTheEndOfAnOutage) {
  for (const bool has_reply : {false, true}) {
    ASSERT_OK(run_task(first_.write_file("/file", Buffer("....."))));
    ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
    ASSERT_OK_AND_ASSIGN(other_file_, run_task(second_.open_file("/file")));
    commit_other_write(4, "2");
    ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(second_.get_attributes("/file")));
    start_partition();
    simulator_.run_for(20s);
    // Like the reply to a read that precedes the reply to the renewal.
    if (has_reply) ASSERT_OK(first_.get_client().open_file(attributes));
    const ExpectedEvents events{"delegation.write_fenced"};
    buffer_write(0, "11");
    commit_other_write(1, "22");
    EXPECT_EQ(heal_and_flush().has_value(), has_reply);
    EXPECT_EQ(read_file(), has_reply ? "112.2" : ".22.2");
    file_.reset();
    simulator_.run_for(5s);
  }
}

TEST_F(WriteFenceTest, RetryThatPreallocatesKeepsItsOutput) {
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file", {.must_create = true})));
  buffer_write(0, "first");
  first_machine_.get_process().pause();
  simulator_.run_for(20s);
  ASSERT_OK_AND_ASSIGN(other_file_, run_task(second_.open_file("/file")));
  ASSERT_OK(run_task(second_.get_client().set_attributes(other_file_->get_file_id(), {.minimum_size = 5})));
  commit_other_write(0, "retry");
  first_machine_.get_process().resume();
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
  EXPECT_EQ(read_file(), "retry");
}

// Both durations are processor times of this process, so their ratio does not depend on the machine.
TEST_F(WriteFenceTest, LateWriteCostsLessThanTheChangesThatSupersedeIt) {
  constexpr size_t kRunBytes = 64;
  constexpr size_t kWriteBytes = 32 * kRunBytes;
  constexpr size_t kFileBytes = kTransferBlockBytes / 2;
  ASSERT_OK(run_task(first_.write_file("/file", Buffer(std::string(kFileBytes, '.')))));
  ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  ASSERT_OK_AND_ASSIGN(other_file_, run_task(second_.open_file("/file")));
  ASSERT_OK(run_task(file_->write(0, Buffer(std::string(kFileBytes + 1, '1')))));
  first_machine_.get_process().pause();
  simulator_.run_for(20s);
  const std::clock_t start_time = std::clock();
  for (const size_t parity : {0, 1}) {
    std::string byte_mask;
    for (size_t index = 0; index < kWriteBytes / kRunBytes; ++index)
      byte_mask.append(kRunBytes / 8, index % 2 == parity ? '\xff' : '\0');
    for (size_t offset = 0; offset < kFileBytes; offset += kWriteBytes) {
      ASSERT_OK(run_task(other_file_->write_masked(offset, Buffer(std::string(kWriteBytes, '2')), byte_mask)));
      ASSERT_OK(run_task(other_file_->flush()));
    }
  }
  const std::clock_t resume_time = std::clock();
  first_machine_.get_process().resume();
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
  EXPECT_LT(std::clock() - resume_time, resume_time - start_time);
  EXPECT_TRUE(read_file() == std::string(kFileBytes, '2'));
}

TEST_F(WriteFenceTest, ErrorOutlastsTheHandlesOfItsFile) {
  create_file("");
  start_partition();
  buffer_write(0, "first");
  file_.reset();
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("retry"))));
  cluster_.heal_faults();
  simulator_.run_for(kTimeout);
  file_ = open_with_delegation(first_, "/file");
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kWriteFenced);
  EXPECT_OK(run_task(file_->flush()));
}

TEST_F(WriteFenceTest, WritesOutlastTheirTimeoutWhileCallsFail) {
  create_file("");
  for (const Duration outage : {3 * kTimeout, Duration(2 * kClientRecordLifetime)}) {
    // The write would otherwise wait for its commit. The confirmation may only find that the delegation has expired.
    ASSERT_OK(run_task(file_->confirm_delegation()));
    ASSERT_OK(run_task(file_->acquire_delegation()));
    start_partition();
    const std::string content = std::to_string(outage / 1s);
    buffer_write(0, content.c_str());
    for (int count = 0; count < 2; ++count) {
      const Instant start_time = simulator_.get_time();
      EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kOutcomeUnknown);
      EXPECT_LT(simulator_.get_time() - start_time, kTimeout + 5s);
    }
    simulator_.run_for(outage);
    EXPECT_OK(heal_and_flush());
    EXPECT_EQ(read_file(), content);
  }
  EXPECT_OK(first_.get_client().check_lost_writes());
}

TEST_F(WriteFenceTest, OverdueAppendIsStoredOnce) {
  create_file("");
  ASSERT_OK(run_task(file_->append(Buffer("record"))));
  for (size_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_network().partition_one_way(cluster_.get_server(index).get_process(), first_machine_.get_process());
  simulator_.run_for(3 * kTimeout);
  ASSERT_TRUE(file_->has_overdue_write());
  EXPECT_GT(count_new_events("client.overdue_write_retained"), 0);
  EXPECT_OK(heal_and_flush());
  EXPECT_EQ(read_file(), "record");
}

TEST_F(WriteFenceTest, EndOfTheClientReportsAnOverdueWriteAsLost) {
  create_file("");
  start_partition();
  buffer_write(0, "lost");
  simulator_.run_for(5 * kTimeout / 2);
  EXPECT_FALSE(run_task(first_.get_client().shut_down()));
  EXPECT_FALSE(first_.get_client().check_lost_writes());
}

TEST_F(WriteFenceTest, ClientWithALockAndAWriteEndsAfterOneTimeout) {
  create_file("");
  ASSERT_OK(run_task(file_->change_lock({})));
  start_partition();
  buffer_write(0, "lost");
  file_.reset();
  const Instant start_time = simulator_.get_time();
  EXPECT_FALSE(run_task(first_.get_client().shut_down()));
  EXPECT_LT(simulator_.get_time() - start_time, kTimeout + 10s);
}

TEST_F(WriteFenceTest, DestroyedHandleUnlocksAfterTheWritesOfOtherFiles) {
  create_file("");
  ASSERT_OK_AND_ASSIGN(auto lock_file, run_task(first_.open_file("/lock", {.must_create = true})));
  ASSERT_OK_AND_ASSIGN(const auto next_lock_file, run_task(second_.open_file("/lock")));
  ASSERT_OK(run_task(lock_file->change_lock({})));
  buffer_write(0, "first");
  lock_file.reset();
  ASSERT_OK(run_task(next_lock_file->wait_for_lock({})));
  EXPECT_FALSE(file_->has_writes());
}

TEST_F(WriteFenceTest, CanceledUnlinkOfARunningClientDoesNotFollowTheRetry) {
  create_file("");
  cluster_.get_network().get_options().reset_after_partition_probability = 0;
  file_.reset();
  simulator_.run_for(1s);
  start_partition();
  EXPECT_FALSE(run_task(run_with_timeout(simulator_, 100ms, first_.get_client().unlink({kRootId, "file"}))));
  commit_other_write(0, "retry");
  cluster_.heal_faults();
  simulator_.run_for(5s);
  EXPECT_EQ(read_file(), "retry");
  EXPECT_EQ(count_new_events("sender.confirmation_failed"), 1);
}

TEST_F(WriteFenceTest, WriteBeforeAPauseWithStoppedClocksKeepsItsTime) {
  create_file("");
  buffer_write(0, "result");
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(2s);
  ASSERT_OK(run_task(second_.write_file("/input", Buffer("changed"))));
  simulator_.run_for(2s);
  first_machine_.get_process().resume();
  ASSERT_OK(run_task(file_->flush()));
  EXPECT_LT(run_task(second_.get_attributes("/file")).value().modify_time(),
            run_task(second_.get_attributes("/input")).value().modify_time());
}

}  // namespace
}  // namespace hlfs
