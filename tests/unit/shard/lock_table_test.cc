#include "shard/lock_table.h"

#include <deque>

#include "common/event_counter.h"
#include "simulator/simulator.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr Lock kFirstLock{LockDomain::kInode, FileId{1}};
constexpr Lock kSecondLock{LockDomain::kInode, FileId{2}};
constexpr LockOwner kOldOwner{10};
constexpr LockOwner kMiddleOwner{20};
constexpr LockOwner kYoungOwner{30};

class LockTableTest : public testing::Test {
 protected:
  // Empty while the request waits. Resetting it releases the locks.
  using Acquisition = std::optional<Result<LockGuard>>;

  Acquisition& start_acquisition(LockSet locks, LockOwner owner) {
    tasks_.spawn(store_result(table_.acquire(std::move(locks), owner), acquisitions_.emplace_back()));
    return acquisitions_.back();
  }
  void release_locks(Acquisition& acquisition) {
    acquisition.reset();
    simulator_.run_for(1ms);
  }
  static bool is_granted(const Acquisition& acquisition) { return acquisition && acquisition->has_value(); }
  static bool is_refused(const Acquisition& acquisition) {
    return acquisition && has_error(*acquisition, ErrorCode::kConflict);
  }

  Simulator simulator_{1};
  LockTable table_{simulator_};
  std::deque<Acquisition> acquisitions_;
  TaskScope tasks_;
};

TEST_F(LockTableTest, OlderOwnerWaitsAndYoungerOwnerFailsAtOnce) {
  Acquisition& holder = start_acquisition({kFirstLock}, kMiddleOwner);
  ASSERT_TRUE(is_granted(holder));
  EXPECT_TRUE(is_refused(start_acquisition({kFirstLock}, kYoungOwner)));
  const Acquisition& older = start_acquisition({kFirstLock}, kOldOwner);
  simulator_.run_for(1s);
  EXPECT_FALSE(older);
  release_locks(holder);
  EXPECT_TRUE(is_granted(older));
}

TEST_F(LockTableTest, SharedLocksConflictOnlyWithExclusiveLocks) {
  constexpr Lock kSharedLock{.domain = kFirstLock.domain, .file_id = kFirstLock.file_id, .is_shared = true};
  Acquisition& first = start_acquisition({kSharedLock}, kMiddleOwner);
  Acquisition& second = start_acquisition({kSharedLock}, kYoungOwner);
  ASSERT_TRUE(is_granted(first) && is_granted(second));
  const Acquisition& exclusive = start_acquisition({kFirstLock}, kOldOwner);
  EXPECT_TRUE(is_refused(start_acquisition({kSharedLock}, kYoungOwner)));
  release_locks(first);
  EXPECT_FALSE(exclusive);
  release_locks(second);
  EXPECT_TRUE(is_granted(exclusive));
}

TEST_F(LockTableTest, OppositeLockOrdersDoNotDeadlock) {
  ASSERT_TRUE(is_granted(start_acquisition({kFirstLock}, kOldOwner)));
  Acquisition& younger = start_acquisition({kSecondLock}, kYoungOwner);
  const Acquisition& older = start_acquisition({kSecondLock}, kOldOwner);
  EXPECT_TRUE(is_refused(start_acquisition({kFirstLock}, kYoungOwner)));
  release_locks(younger);
  EXPECT_TRUE(is_granted(older));
}

TEST_F(LockTableTest, WaitersAcquireInArrivalOrder) {
  Acquisition& holder = start_acquisition({kFirstLock}, kYoungOwner);
  Acquisition& first = start_acquisition({kFirstLock}, kMiddleOwner);
  const Acquisition& second = start_acquisition({kFirstLock}, kOldOwner);
  release_locks(holder);
  EXPECT_TRUE(is_granted(first));
  EXPECT_FALSE(second);
  release_locks(first);
  EXPECT_TRUE(is_granted(second));
}

TEST_F(LockTableTest, WaiterReservesAllItsLocksUntilItIsCanceled) {
  start_acquisition({kFirstLock}, kYoungOwner);
  ASSERT_FALSE(start_acquisition({kFirstLock, kSecondLock}, kOldOwner));
  EXPECT_TRUE(is_refused(start_acquisition({kSecondLock}, kMiddleOwner)));
  tasks_.cancel_all();
  EXPECT_TRUE(table_.is_writable(kSecondLock));
}

TEST_F(LockTableTest, WaitTimesOutAndReleasesItsReservation) {
  start_acquisition({kFirstLock}, kYoungOwner);
  const Acquisition& waiter = start_acquisition({kFirstLock, kSecondLock}, kOldOwner);
  simulator_.run_for(1999ms);
  EXPECT_FALSE(waiter);
  simulator_.run_for(2ms);
  EXPECT_TRUE(is_refused(waiter));
  EXPECT_TRUE(table_.is_writable(kSecondLock));
}

TEST_F(LockTableTest, ConflictNeedsOverlappingHashesAndAnotherOwner) {
  const auto make_lock = [](uint64_t first, uint64_t last) {
    return Lock{LockDomain::kEntries, FileId{1}, first, last};
  };
  start_acquisition({make_lock(10, 20)}, kOldOwner);
  EXPECT_TRUE(is_granted(start_acquisition({make_lock(10, 20)}, kOldOwner)));
  EXPECT_TRUE(is_granted(start_acquisition({make_lock(0, 9), make_lock(21, 30), kFirstLock}, kYoungOwner)));
  EXPECT_TRUE(is_refused(start_acquisition({make_lock(10, 10)}, kYoungOwner)));
  EXPECT_TRUE(is_refused(start_acquisition({make_lock(20, 20)}, kYoungOwner)));
}

TEST_F(LockTableTest, ReadWaitsOnlyAfterBlockReads) {
  LockGuard guard = table_.restore({kFirstLock}, kOldOwner);
  EXPECT_TRUE(table_.is_readable(kFirstLock));
  EXPECT_FALSE(table_.is_writable(kFirstLock));
  guard.block_reads();
  std::optional<Status> read;
  tasks_.spawn(store_result(table_.wait_until_readable(kFirstLock), read));
  simulator_.run_for(1s);
  EXPECT_FALSE(read);
  guard = {};
  simulator_.run_for(1ms);
  EXPECT_OK(read.value_or(make_error(ErrorCode::kTimeout)));
}

TEST_F(LockTableTest, ReleaseWakesOnlyTheWaitersOfThatHolder) {
  std::deque<LockGuard> guards;
  std::deque<std::optional<Status>> reads;
  const uint64_t initial_count = get_event_counts().at("lock.waited");
  for (int index = 0; index < 100; ++index) {
    guards.emplace_back(table_.restore({kFirstLock}, kOldOwner)).block_reads();
    tasks_.spawn(store_result(table_.wait_for_current_writers(kFirstLock), reads.emplace_back()));
  }
  for (const std::optional<Status>& read : reads) {
    EXPECT_FALSE(read);
    guards.pop_front();
    simulator_.run_for(1ms);
    EXPECT_OK(read.value_or(make_error(ErrorCode::kTimeout)));
  }
  EXPECT_EQ(get_event_counts().at("lock.waited") - initial_count, reads.size());
}

TEST_F(LockTableTest, WriterWithoutPriorityWaitsForAnyOwner) {
  Acquisition& holder = start_acquisition({kFirstLock}, kOldOwner);
  EXPECT_ERROR(simulator_.run_task(table_.wait_until_writable(kFirstLock, kYoungOwner.priority), 1ms),
               ErrorCode::kConflict);
  std::optional<Status> write;
  tasks_.spawn(store_result(table_.wait_until_writable(kFirstLock), write));
  EXPECT_FALSE(write);
  release_locks(holder);
  EXPECT_OK(write.value_or(make_error(ErrorCode::kTimeout)));
}

}  // namespace
}  // namespace hlfs
