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

}  // namespace
}  // namespace hlfs
