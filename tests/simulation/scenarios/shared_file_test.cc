// Files that several clients have open: changes, times, locks and abandoned requests.
#include "client/orphan_feed.h"
#include "client/request_fence.h"
#include "simulation/client/client_fixture.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

class SharedFileScenario : public ClientFixture {
 protected:
  explicit SharedFileScenario(int64_t drift_ppm = kMaximumClockDriftPpm) : ClientFixture(make_options(drift_ppm)) {}

  static SimulatedClusterOptions make_options(int64_t drift_ppm) {
    SimulatedClusterOptions options{.client = {.operation_timeout = 4s, .write_back_delay = 1min},
                                    .maximum_clock_drift_ppm = drift_ppm};
    options.server.shard.handle_timeout = ShardOptions().handle_timeout;
    return options;
  }

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(first_file_, run_task(first_.open_file("/file", {.must_create = true})));
    write_and_flush(*first_file_, "........");
    ASSERT_OK_AND_ASSIGN(second_file_, run_task(second_.open_file("/file")));
  }

  void write_and_flush(OpenFile& file, const std::string& content) {
    ASSERT_OK(run_task(file.write(0, Buffer(content))));
    ASSERT_OK(run_task(file.flush()));
  }

  // Reads no further than the known size, which would ask the home.
  std::string read_cached(OpenFile& file) { return describe_content(run_task(file.read(0, 8))); }
  std::string read_stored() { return describe_content(run_task(second_.read_file("/file"))); }
  Timestamp get_modify_time(const char* path) { return run_task(second_.get_attributes(path)).value().modify_time(); }
  SimulatedServer& get_home() { return cluster_.get_server(get_birth_shard(first_file_->get_file_id())); }

  void expect_changes_within_a_second() {
    for (char letter = 'a'; letter < 'k'; ++letter) {
      read_cached(*second_file_);
      write_and_flush(*first_file_, std::string(8, letter));
      simulator_.run_for(700ms);
      ASSERT_EQ(read_cached(*second_file_), std::string(8, letter));
    }
  }

  Task<> lock_repeatedly(FileLock lock, Duration delay) {
    Runtime& runtime = first_.get_client().get_runtime();
    co_await sleep_for(runtime, delay);
    while (true) {
      EXPECT_OK(co_await first_file_->wait_for_lock(lock));
      co_await sleep_for(runtime, 100ms);
      EXPECT_OK(co_await first_file_->release_locks(lock.owner, false));
    }
  }

  // Makes the second client react to each message much later than the first one.
  Task<> slow_down_second_client() {
    const ScopeGuard resumption([this] { second_machine_.get_process().resume(); });
    while (true) {
      second_machine_.get_process().pause();
      co_await sleep_for(first_.get_client().get_runtime(), 31ms);
      second_machine_.get_process().resume();
      co_await sleep_for(first_.get_client().get_runtime(), 1us);
    }
  }

  std::unique_ptr<OpenFile> first_file_;
  std::unique_ptr<OpenFile> second_file_;
};

TEST_F(SharedFileScenario, OpenFileSeesAForeignChangeWithinASecond) {
  const ExpectedEvents events{"handle.change_announced"};
  expect_changes_within_a_second();
}

TEST_F(SharedFileScenario, OpenFileSeesForeignChangesAfterAFailover) {
  simulator_.run_for(1s);
  get_home().crash(CrashMode::kPowerLoss);
  simulator_.run_for(2s);
  expect_changes_within_a_second();
}

TEST_F(SharedFileScenario, OwnConcurrentWritesAreNotForeign) {
  for (int index = 0; index < 20; ++index) ASSERT_OK(run_task(first_file_->write(100 * index, Buffer("x"))));
  ASSERT_OK(run_task(first_file_->truncate(10)));
  EXPECT_EQ(first_file_->get_changes().get_foreign_count(), 0);
  write_and_flush(*second_file_, "second");
  write_and_flush(*first_file_, "first");
  EXPECT_EQ(first_file_->get_changes().get_foreign_count(), 1);
}

TEST_F(SharedFileScenario, ConcurrentMaskedWritesKeepEachOthersBytes) {
  constexpr size_t kByteCount = 1 << 16;
  ASSERT_OK(run_task(first_file_->truncate(kByteCount)));
  ASSERT_OK(
      run_task(first_file_->write_masked(0, Buffer(std::string(kByteCount, 'a')), std::string(kByteCount / 8, 0x03))));
  ASSERT_OK(
      run_task(second_file_->write_masked(0, Buffer(std::string(kByteCount, 'b')), std::string(kByteCount / 8, 0x0c))));
  std::vector<Task<Status>> flushes;
  flushes.push_back(first_file_->flush());
  flushes.push_back(second_file_->flush());
  for (const Status& status : run_task(wait_for_all(std::move(flushes)))) ASSERT_OK(status);
  EXPECT_EQ(read_stored().substr(0, 13), std::string("aabb....aabb") + '\0');
}

TEST_F(SharedFileScenario, MaskedWriteDoesNotOvertakeTheWriteThatExtendsTheFile) {
  ASSERT_OK(run_task(first_file_->write(100, Buffer(std::string(100'000, 'x')))));
  ASSERT_OK(run_task(first_file_->write_masked(8, Buffer("mmmmmmmm"), "\x7f")));
  ASSERT_OK(run_task(first_file_->flush()));
  EXPECT_EQ(read_stored().substr(8, 7), "mmmmmmm");
}

TEST_F(SharedFileScenario, ModifyTimeFollowsTheOrderOfWritesDespiteASlowClock) {
  SimulatedClient& slow_machine = cluster_.add_client();
  slow_machine.get_process().step_wall_clock(-10min);
  PathClient slow_client(slow_machine.get_client());
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(slow_client.open_file("/file")));
  simulator_.run_for(100ms);
  ASSERT_OK(run_task(second_.write_file("/earlier", Buffer("x"))));
  simulator_.run_for(100ms);
  ASSERT_OK(run_task(file->write(0, Buffer("x"))));
  simulator_.run_for(100ms);
  ASSERT_OK(run_task(second_.write_file("/later", Buffer("x"))));
  ASSERT_OK(run_task(file->close()));
  EXPECT_LT(get_modify_time("/earlier"), get_modify_time("/file"));
  EXPECT_LT(get_modify_time("/file"), get_modify_time("/later"));
}

// The age of a buffered write orders it with another client's call only to within the drift during that age.
class WriteAgeScenario : public SharedFileScenario {
 protected:
  WriteAgeScenario() : SharedFileScenario(kNtpClockDriftPpm) {}
};

TEST_F(WriteAgeScenario, OnlyALaterWriteReplacesAnExplicitModifyTime) {
  for (const bool writes_again : {false, true}) {
    ASSERT_OK(run_task(first_file_->write(0, Buffer("x"))));
    simulator_.run_for(100ms);
    ASSERT_OK(run_task(second_.get_client().set_attributes(first_file_->get_file_id(), {.modify_time = 1})));
    if (writes_again) ASSERT_OK(run_task(first_file_->write(0, Buffer("x"))));
    simulator_.run_for(100ms);
    ASSERT_OK(run_task(first_file_->flush()));
    EXPECT_EQ(get_modify_time("/file") != 1, writes_again);
  }
}

TEST_F(WriteAgeScenario, EarlierWritesKeepAnExplicitModifyTimeOnlyUntilItIsReplaced) {
  const auto change_attributes = [this](const AttributeChanges& changes) {
    ASSERT_OK(run_task(second_.get_client().set_attributes(first_file_->get_file_id(), changes)));
  };
  const std::vector<std::function<void()>> replacements{{},
                                                        [&] { write_and_flush(*second_file_, "y"); },
                                                        [&] { change_attributes({.size = 7}); },
                                                        [&] { change_attributes({.sets_modify_time_to_now = true}); }};
  for (const std::function<void()>& replace_time : replacements) {
    for (const uint64_t offset : {2, 4}) ASSERT_OK(run_task(first_file_->write(offset, Buffer("x"))));
    simulator_.run_for(100ms);
    change_attributes({.modify_time = 1});
    if (replace_time) replace_time();
    const Timestamp time = get_modify_time("/file");
    ASSERT_OK(run_task(first_file_->flush()));
    EXPECT_EQ(get_modify_time("/file") > time, replace_time != nullptr);
    EXPECT_GE(get_modify_time("/file"), time);
  }
}

TEST_F(SharedFileScenario, LateFlushAdvancesModifyTimeUnlessThatIsInTheFuture) {
  ASSERT_OK(run_task(first_file_->write(0, Buffer("first"))));
  write_and_flush(*second_file_, "second");
  const Timestamp time = get_modify_time("/file");
  ASSERT_OK(run_task(first_file_->flush()));
  EXPECT_GT(get_modify_time("/file"), time);
  ASSERT_OK(run_task(second_.get_client().set_attributes(first_file_->get_file_id(), {.modify_time = 2 * time})));
  write_and_flush(*first_file_, "first");
  EXPECT_LT(get_modify_time("/file"), 2 * time);
}

TEST_F(SharedFileScenario, AbandonedTruncationDoesNotFollowALaterUnlock) {
  const ExpectedEvents events{"client.abandoned_request_revoked"};
  Client& client = first_.get_client();
  RequestFence fence(client.get_router());
  ShardCall abandoned = client.get_router().make_call(1s, Delivery::kExactlyOnce);
  abandoned.request.mutable_set_attributes()->set_file_id(first_file_->get_file_id());
  abandoned.request.mutable_set_attributes()->set_size(0);
  // Another request has the first slot during the abandoned one, so the later change does not reuse its slot.
  cluster_.get_network().isolate(first_machine_.get_process());
  {
    ShardCall other = client.get_router().make_call(1min, Delivery::kExactlyOnce);
    other.request.mutable_ping();
    std::optional<ShardResult> result;
    TaskScope scope;
    scope.spawn(store_result(client.get_router().call_shard(ShardId{0}, other), result));
    EXPECT_ERROR(run_task(fence.call_home(first_file_->get_file_id(), abandoned)), ErrorCode::kOutcomeUnknown);
  }
  cluster_.get_network().reset_connections(first_machine_.get_process());
  cluster_.heal_faults();

  ShardCall unlock = client.get_router().make_call(1min, Delivery::kExactlyOnce);
  unlock.request.mutable_change_lock()->set_file_id(first_file_->get_file_id());
  ASSERT_OK(run_task(fence.call_home(first_file_->get_file_id(), unlock)));
  ASSERT_EQ(read_stored(), "........");
  ShardCall delayed_copy = client.get_router().make_call(1min, Delivery::kAtMostOnce);
  delayed_copy.request = abandoned.request;
  ASSERT_OK(run_task(client.get_router().call_home(first_file_->get_file_id(), delayed_copy)));
  EXPECT_EQ(read_stored(), "........");
}

TEST_F(SharedFileScenario, TimedOutWriteIsRevokedBeforeItsRangeIsUnlocked) {
  ASSERT_OK(run_task(first_file_->change_lock({.owner = 1, .first_offset = 1 << 20})));
  ASSERT_OK(run_task(first_file_->change_lock({.last_offset = 99})));
  write_and_flush(*first_file_, std::string(100'000, '.'));
  ASSERT_OK(run_task(first_file_->write(0, Buffer(std::string(100'000, 's')))));
  cluster_.get_network().isolate(first_machine_.get_process());
  EXPECT_ERROR(run_task(first_file_->flush()), ErrorCode::kOutcomeUnknown);
  cluster_.heal_faults();
  {
    const ExpectedEvents events{"client.abandoned_request_revoked"};
    ASSERT_OK(run_task(first_file_->release_locks(0, false)));
  }
  write_and_flush(*second_file_, "v");
  simulator_.run_for(5s);
  EXPECT_EQ(read_stored().substr(0, 1), "v");
}

TEST_F(SharedFileScenario, UnlockThatTimedOutIsRepeated) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_FALSE(run_task(first_file_->release_locks(0, false)));
  cluster_.get_network().reset_connections(first_machine_.get_process());
  cluster_.heal_faults();
  simulator_.run_for(3s);
  EXPECT_OK(run_task(second_file_->change_lock({})));
}

TEST_F(SharedFileScenario, UnlockOfAnotherOwnerDoesNotFailATruncation) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(run_task(first_file_->change_lock({})));
    // Both requests are repeated after random delays.
    cluster_.get_network().isolate(first_machine_.get_process());
    cluster_.get_network().reset_connections(first_machine_.get_process());
    std::optional<Status> truncated;
    std::optional<Status> unlocked;
    TaskScope scope;
    scope.spawn(store_result(first_file_->truncate(round), truncated));
    scope.spawn(store_result(first_file_->release_locks(0, false), unlocked));
    get_home().crash(CrashMode::kPowerLoss);
    cluster_.heal_faults();
    run_task(scope.wait_until_empty());
    ASSERT_OK(*truncated);
    ASSERT_OK(*unlocked);
    simulator_.run_for(3s);
  }
}

TEST_F(SharedFileScenario, SlowWaiterIsNotOvertakenByTheHolder) {
  TaskScope scope;
  scope.spawn(lock_repeatedly({}, 0s));
  scope.spawn(slow_down_second_client());
  simulator_.run_for(20ms);
  const Instant deadline = simulator_.get_time() + 500ms;
  EXPECT_OK(run_task(second_file_->wait_for_lock({}, [&] { return simulator_.get_time() > deadline; })));
}

TEST_F(SharedFileScenario, OverlappingReadersDoNotStarveAWriter) {
  TaskScope scope;
  for (const uint64_t owner : {0, 1})
    scope.spawn(lock_repeatedly({proto::LOCK_MODE_SHARED, owner}, 50ms * int64_t(owner)));
  simulator_.run_for(70ms);
  const Instant deadline = simulator_.get_time() + 500ms;
  EXPECT_OK(run_task(second_file_->wait_for_lock({}, [&] { return simulator_.get_time() > deadline; })));
}

TEST_F(SharedFileScenario, BlockedWriterDelaysAReaderOnlyForALimitedTime) {
  ASSERT_OK(run_task(first_file_->change_lock({proto::LOCK_MODE_SHARED, 1})));
  std::optional<Status> writer_status;
  TaskScope scope;
  scope.spawn(store_result(second_file_->wait_for_lock({}), writer_status));
  simulator_.run_for(100ms);
  EXPECT_OK(run_task(first_file_->change_lock({proto::LOCK_MODE_SHARED, 2})));
  EXPECT_OK(run_task(first_file_->wait_for_lock({proto::LOCK_MODE_SHARED, 3})));
  EXPECT_FALSE(writer_status);
}

TEST_F(SharedFileScenario, SharedMemoryBelongsToOneClientAtATime) {
  const ExpectedEvents events{"file_lock.shared_memory_detected"};
  const FileLock lock{.mode = proto::LOCK_MODE_SHARED, .first_offset = 100, .last_offset = 100};
  for (OpenFile* file : {first_file_.get(), second_file_.get()}) ASSERT_OK(run_task(file->change_lock(lock)));
  ASSERT_OK(run_task(first_file_->write_masked(0, Buffer("x"), "\1")));
  ASSERT_OK(run_task(first_file_->flush()));
  EXPECT_ERROR(run_task(second_file_->change_lock(lock)), ErrorCode::kWouldBlock);
  EXPECT_ERROR(run_task(second_file_->wait_for_lock(lock)), ErrorCode::kNotSupported);

  ASSERT_OK(run_task(first_file_->release_locks(0, false)));
  ASSERT_OK(run_task(second_file_->change_lock(lock)));
  EXPECT_TRUE(second_file_->is_shared_memory());
  EXPECT_ERROR(run_task(first_file_->change_lock(lock)), ErrorCode::kWouldBlock);

  ASSERT_OK(run_task(second_file_->release_locks(0, false)));
  for (OpenFile* file : {first_file_.get(), second_file_.get()}) EXPECT_OK(run_task(file->change_lock(lock)));
}

TEST_F(SharedFileScenario, HolderWhoseClocksStoppedCannotWriteAfterItsLockExpired) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  const std::array machine = {&first_machine_.get_process(), &get_home().get_process()};
  for (SimulatedProcess* process : machine) process->pause(PauseMode::kStoppedClocks);
  ASSERT_OK(run_task(second_file_->wait_for_lock({})));
  write_and_flush(*second_file_, "validity");
  ASSERT_OK(run_task(second_file_->close()));
  for (SimulatedProcess* process : machine) process->resume();

  EXPECT_ERROR(run_task(first_file_->truncate(0)), ErrorCode::kLockLost);
  const Status status = run_task(first_file_->write(0, Buffer("stale")));
  EXPECT_ERROR(status ? run_task(first_file_->flush()) : status, ErrorCode::kLockLost);
  EXPECT_EQ(read_stored(), "validity");
  simulator_.run_for(1s);
  EXPECT_EQ(read_cached(*first_file_), "validity");
}

TEST_F(SharedFileScenario, OrphanFeedReportsEachFileInTimeAlthoughItsRelayFails) {
  OrphanFeed feed(second_.get_client().get_router());
  ASSERT_TRUE(run_task(feed.fetch_orphans()).empty());
  std::set<FileId> file_ids;
  for (int index = 0; index < 40; ++index) {
    const EntryName name{kRootId, std::to_string(index)};
    file_ids.insert(get_file_id(run_task(first_.get_client().create(name, {})).value()));
    ASSERT_OK(run_task(first_.get_client().unlink(name)));
  }
  cluster_.get_server(0).get_process().pause(PauseMode::kStoppedClocks);
  for (int round = 0; round < 5; ++round) {
    simulator_.run_for(feed.get_poll_interval());
    for (const FileId file_id : run_task(feed.fetch_orphans())) {
      if (file_ids.erase(file_id) != 0) EXPECT_OK(run_task(feed.renew_orphan(file_id)));
    }
  }
  EXPECT_TRUE(file_ids.empty());
}

}  // namespace
}  // namespace hlfs
