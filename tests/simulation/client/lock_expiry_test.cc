// When the locks and the unlinked files of a silent client expire.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class LockExpiryTest : public ClientFixture {
 protected:
  LockExpiryTest() : ClientFixture({.server = {.cluster_id = 1, .shard = {.maximum_lock_count = 100}}, .client = {}}) {}

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(first_file_, run_task(first_.open_file("/file", {.must_create = true})));
    ASSERT_OK_AND_ASSIGN(second_file_, run_task(second_.open_file("/file")));
  }

  const Duration handle_timeout_ = ShardOptions().handle_timeout;
  std::unique_ptr<OpenFile> first_file_;
  std::unique_ptr<OpenFile> second_file_;
};

TEST_F(LockExpiryTest, FirstAttemptGetsTheLockOfClientsThatDiedLongAgo) {
  std::vector<std::unique_ptr<OpenFile>> files;
  while (files.size() < 20) {
    SimulatedClient& holder = cluster_.add_client();
    files.push_back(run_task(holder.get_client().open_file(first_file_->get_file_id())).value());
    ASSERT_OK(run_task(files.back()->change_lock({proto::LOCK_MODE_SHARED})));
    holder.get_process().pause();
  }
  simulator_.run_for(2min);
  EXPECT_OK(run_task(second_file_->change_lock({})));
}

TEST_F(LockExpiryTest, LocksOfADeadClientDoNotCountTowardTheLimit) {
  Status status;
  for (uint64_t owner = 0; status; ++owner)
    status = run_task(first_file_->change_lock({proto::LOCK_MODE_SHARED, owner}));
  EXPECT_ERROR(status, ErrorCode::kNoSpace);
  first_machine_.get_process().pause();
  simulator_.run_for(2 * handle_timeout_);
  EXPECT_OK(run_task(second_file_->change_lock({proto::LOCK_MODE_SHARED})));
}

TEST_F(LockExpiryTest, OutageBelowTheTimeoutLosesNoLock) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  std::optional<Status> status;
  TaskScope waiter;
  waiter.spawn(store_result(second_file_->wait_for_lock({}), status));
  // The outages begin at different phases of the renewal interval.
  for (Duration delay = 4s; delay < 6s; delay += 300ms) {
    simulator_.run_for(delay);
    first_machine_.get_process().pause();
    simulator_.run_for(handle_timeout_ - 100ms);
    first_machine_.get_process().resume();
    ASSERT_FALSE(status);
  }
}

class MovingLockTest : public LockExpiryTest {
 protected:
  // Renames the file to a name of another shard, and waits until its inode has followed.
  void move_file() {
    const uint64_t move_count = count_new_events("move.committed");
    FileLocation location;
    while (location.holder == location.home) {
      const std::string source_path = std::exchange(path_, path_ + "x");
      ASSERT_OK(run_task(second_.rename(source_path, path_)));
      ASSERT_OK_AND_ASSIGN(location, run_task(second_machine_.get_client().locate_file({kRootId, path_.substr(1)})));
    }
    while (count_new_events("move.committed") == move_count) simulator_.run_for(10ms);
  }

  std::string path_ = "/file";
};

TEST_F(MovingLockTest, LockOfADeadClientExpiresAlthoughItsFileMoves) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  first_machine_.get_process().pause();
  move_file();
  EXPECT_ERROR(run_task(second_file_->change_lock({})), ErrorCode::kWouldBlock);
  move_file();
  EXPECT_OK(run_task(second_file_->change_lock({})));
}

TEST_F(MovingLockTest, MoveDuringAnOutageBelowTheTimeoutLosesNoLock) {
  ASSERT_OK(run_task(first_file_->change_lock({proto::LOCK_MODE_SHARED})));
  std::optional<Status> status;
  TaskScope waiter;
  waiter.spawn(store_result(second_file_->wait_for_lock({}), status));
  SimulatedProcess& holder = first_machine_.get_process();
  Timer pause(simulator_), resumption(simulator_);
  for (Duration delay = 1s; delay < 10s; delay += 1300ms) {
    pause.start(delay, [&] { holder.pause(); });
    resumption.start(delay + handle_timeout_ - 100ms, [&] { holder.resume(); });
    move_file();
    simulator_.run_for(20s);
    ASSERT_FALSE(status);
  }
}

TEST_F(LockExpiryTest, UnlockNotifiesOnlyTheFirstOfManyExclusiveWaiters) {
  constexpr uint64_t kWaiterCount = 200;
  const auto lock_and_unlock = [&](uint64_t owner) -> Task<Status> {
    HLFS_CO_TRY(co_await second_file_->wait_for_lock({.owner = owner}));
    co_return co_await second_file_->release_locks(owner, false);
  };
  ASSERT_OK(run_task(first_file_->change_lock({})));
  std::vector<std::optional<Status>> statuses(kWaiterCount);
  TaskScope waiters;
  for (uint64_t owner = 0; owner < kWaiterCount; ++owner)
    waiters.spawn(store_result(lock_and_unlock(owner), statuses[owner]));
  simulator_.run_for(5s);
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(first_file_->release_locks(0, false)));
  run_task(waiters.wait_until_empty());
  for (const std::optional<Status>& status : statuses) EXPECT_OK(*status);
  EXPECT_LE(count_new_events("file_lock.waiter_notified"), 2 * kWaiterCount);
  EXPECT_LT(simulator_.get_time() - start_time, kWaiterCount * 25ms);  // No waiter depends on its timeout of 1 s.
}

// The parameter is the server count. No other leader can be elected during the pause, so a term can outlast it.
class PausedLeaderExpiryTest : public testing::WithParamInterface<uint32_t>, public ClientFixture {
 protected:
  PausedLeaderExpiryTest() : ClientFixture({.server_count = GetParam(), .server = {.cluster_id = 1}, .client = {}}) {}

  // The holder's renewals arrive after the other client's requests.
  void pause_server(uint32_t index, Duration duration) {
    SimulatedProcess& server = cluster_.get_server(index).get_process();
    simulator_.get_network().isolate(first_machine_.get_process());
    server.pause();
    simulator_.run_for(duration);
    server.resume();
  }
};

INSTANTIATE_TEST_SUITE_P(, PausedLeaderExpiryTest, testing::Values(1, 3));

TEST_P(PausedLeaderExpiryTest, PauseOfTheLeaderExpiresNoLockAndNoOpenFile) {
  if (GetParam() == 3) cluster_.get_server(2).crash();
  std::vector<std::unique_ptr<OpenFile>> locked_files, competing_files, unlinked_files;
  for (int index = 0; index < 12; ++index) {
    const std::string path = fmt::format("/file-{}", index);
    unlinked_files.push_back(run_task(first_.open_file(path, {.must_create = true})).value());
    ASSERT_OK(run_task(first_.unlink(path)));
    locked_files.push_back(run_task(first_.open_file(path, {.must_create = true})).value());
    ASSERT_OK(run_task(locked_files.back()->change_lock({})));
    competing_files.push_back(run_task(second_.open_file(path)).value());
  }
  for (const Duration duration : {14s, 20s, 200s}) {
    simulator_.run_for(20s);
    pause_server(0, duration);
    Timer reconnection(simulator_);
    reconnection.start(3s, [this] { simulator_.get_network().heal_all(); });
    for (const auto& file : competing_files) EXPECT_ERROR(run_task(file->change_lock({})), ErrorCode::kWouldBlock);
    simulator_.run_for(20s);
    for (const auto& file : unlinked_files) EXPECT_OK(run_task(file->truncate(1)));
  }
  first_machine_.get_process().pause();
  simulator_.run_for(20s);
  EXPECT_OK(run_task(competing_files.front()->change_lock({})));
}

}  // namespace
}  // namespace hlfs
