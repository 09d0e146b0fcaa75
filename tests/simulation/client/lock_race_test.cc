// Lock requests that overlap a close, an outage or a cancellation.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class LockRaceTest : public ClientFixture {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(first_file_, run_task(first_.open_file("/file", {.must_create = true})));
    ASSERT_OK_AND_ASSIGN(second_file_, run_task(second_.open_file("/file")));
  }

  // Returns when the home has granted the request that `first_` has just started, but `first_` has not seen the reply.
  void pause_first_client_before_grant(const FileLock& lock) {
    simulator_.run_for(1us);
    first_machine_.get_process().pause();
    simulator_.run_for(100ms);
    ASSERT_TRUE(run_task(second_file_->find_conflicting_lock(lock)).value());
  }

  std::unique_ptr<OpenFile> first_file_;
  std::unique_ptr<OpenFile> second_file_;
  std::optional<Status> status_;
  TaskScope tasks_;
};

TEST_F(LockRaceTest, CloseOfAnEarlierHandleKeepsTheLockOfTheNextOne) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK_AND_ASSIGN(auto next_file, run_task(first_.open_file("/file")));
    tasks_.spawn(store_result(next_file->change_lock({}), status_));
    ASSERT_OK(run_task(first_file_->close()));
    run_task(tasks_.wait_until_empty());
    ASSERT_OK(*status_);
    ASSERT_TRUE(run_task(second_file_->find_conflicting_lock({})).value());
    first_file_ = std::move(next_file);
  }
}

TEST_F(LockRaceTest, GrantThatExpiredBeforeItsReplyIsNotReported) {
  tasks_.spawn(store_result(first_file_->wait_for_lock({}), status_));
  pause_first_client_before_grant({});
  ASSERT_OK(run_task(second_file_->wait_for_lock({})));
  first_machine_.get_process().resume();
  simulator_.run_for(10s);
  ASSERT_FALSE(status_);
  ASSERT_OK(run_task(second_file_->close()));
  run_task(tasks_.wait_until_empty());
  EXPECT_OK(*status_);
}

TEST_F(LockRaceTest, CancellationEndsAWaitDuringAnOutage) {
  ASSERT_OK(run_task(second_file_->change_lock({})));
  for (const Duration outage_delay : {0ms, 500ms}) {
    const Instant cancel_time = simulator_.get_time() + 2s;
    status_.reset();
    tasks_.spawn(store_result(
        first_file_->wait_for_lock({}, [this, cancel_time] { return simulator_.get_time() > cancel_time; }), status_));
    simulator_.run_for(outage_delay);
    cluster_.get_network().isolate(first_machine_.get_process());
    simulator_.run_for(3500ms - outage_delay);
    ASSERT_TRUE(status_);
    EXPECT_ERROR(*status_, ErrorCode::kCanceled);
    cluster_.heal_faults();
    simulator_.run_for(20s);
  }
}

TEST_F(LockRaceTest, CanceledWaitReleasesItsLateGrantAndKeepsEarlierLocks) {
  const FileLock earlier_lock{.first_offset = 10, .last_offset = 19};
  ASSERT_OK(run_task(first_file_->change_lock(earlier_lock)));
  bool is_canceled = false;
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).get_process().pause();
  tasks_.spawn(store_result(first_file_->wait_for_lock({}, [&] { return is_canceled; }), status_));
  is_canceled = true;
  simulator_.run_for(200ms);
  cluster_.heal_faults();
  run_task(tasks_.wait_until_empty());
  EXPECT_ERROR(*status_, ErrorCode::kCanceled);
  simulator_.run_for(2s);
  EXPECT_OK(run_task(second_file_->change_lock({.last_offset = 9})));
  EXPECT_OK(run_task(second_file_->change_lock({.first_offset = 20})));
  EXPECT_ERROR(run_task(second_file_->change_lock(earlier_lock)), ErrorCode::kWouldBlock);
}

TEST_F(LockRaceTest, TwoConversionsOfASharedFlockDoNotDeadlock) {
  const auto convert_and_close = [this](OpenFile& file) -> Task<Status> {
    const Instant deadline = simulator_.get_time() + 30s;
    const std::function<bool()> is_canceled = [&] { return simulator_.get_time() > deadline; };
    HLFS_CO_TRY(co_await file.wait_for_lock({.is_flock = true}, is_canceled));
    co_return co_await file.close();
  };
  std::vector<Task<Status>> conversions;
  for (OpenFile* file : {first_file_.get(), second_file_.get()}) {
    ASSERT_OK(run_task(file->change_lock({.mode = proto::LOCK_MODE_SHARED, .is_flock = true})));
    conversions.push_back(convert_and_close(*file));
  }
  for (const Status& status : run_task(wait_for_all(std::move(conversions)))) EXPECT_OK(status);
}

TEST_F(LockRaceTest, CloseThatTimedOutReleasesTheLocksOfAllOwners) {
  ASSERT_OK_AND_ASSIGN(const auto reader, run_task(first_.open_file("/file")));
  for (const uint64_t owner : {1, 2}) ASSERT_OK(run_task(first_file_->change_lock({proto::LOCK_MODE_SHARED, owner})));
  cluster_.get_network().isolate(first_machine_.get_process());
  EXPECT_ERROR(run_task(first_file_->close()), ErrorCode::kOutcomeUnknown);
  first_file_.reset();
  simulator_.run_for(10min);
  cluster_.heal_faults();
  simulator_.run_for(1min);
  EXPECT_OK(run_task(second_file_->change_lock({})));
}

}  // namespace
}  // namespace hlfs
