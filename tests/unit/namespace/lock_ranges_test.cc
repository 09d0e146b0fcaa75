#include "namespace/lock_ranges.h"

#include <gmock/gmock.h>

#include <array>

#include "simulator/simulator.h"

namespace hlfs {
namespace {

using testing::UnorderedElementsAre;
using Range = std::tuple<proto::LockMode, uint64_t, uint64_t>;

constexpr proto::LockMode kUnlocked = proto::LOCK_MODE_UNLOCKED;
constexpr proto::LockMode kShared = proto::LOCK_MODE_SHARED;
constexpr proto::LockMode kExclusive = proto::LOCK_MODE_EXCLUSIVE;

proto::FileLock make_lock(proto::LockMode mode, uint64_t first_offset, uint64_t last_offset, uint64_t owner = 0) {
  proto::FileLock lock;
  lock.set_mode(mode);
  lock.set_first_offset(first_offset);
  lock.set_last_offset(last_offset);
  lock.set_owner(owner);
  return lock;
}

std::vector<Range> apply_locks(std::initializer_list<proto::FileLock> requests) {
  proto::FileLocks locks;
  for (const proto::FileLock& request : requests) locks = apply_lock(locks, request);
  std::vector<Range> ranges;
  for (const proto::FileLock& lock : locks.locks())
    ranges.emplace_back(lock.mode(), lock.first_offset(), lock.last_offset());
  return ranges;
}

TEST(LockRangesTest, OtherModeSplitsRange) {
  EXPECT_THAT(apply_locks({make_lock(kShared, 0, UINT64_MAX), make_lock(kExclusive, 10, 19)}),
              UnorderedElementsAre(Range(kShared, 0, 9), Range(kExclusive, 10, 19), Range(kShared, 20, UINT64_MAX)));
}

TEST(LockRangesTest, AdjacentRangesOfOneModeMerge) {
  EXPECT_THAT(apply_locks({make_lock(kShared, 0, 9), make_lock(kShared, 20, 29), make_lock(kShared, 10, 19)}),
              UnorderedElementsAre(Range(kShared, 0, 29)));
}

TEST(LockRangesTest, LastOffsetIsNotAdjacentToZero) {
  EXPECT_THAT(apply_locks({make_lock(kShared, 10, UINT64_MAX), make_lock(kShared, 0, 0)}),
              UnorderedElementsAre(Range(kShared, 0, 0), Range(kShared, 10, UINT64_MAX)));
}

TEST(LockRangesTest, ConflictNeedsOverlapAnotherOwnerAndAnExclusiveLock) {
  const proto::FileLock held = make_lock(kShared, 10, 19);
  EXPECT_TRUE(has_conflict(held, make_lock(kExclusive, 19, 30, 1)));
  EXPECT_TRUE(has_conflict(make_lock(kExclusive, 0, 10, 1), held));
  EXPECT_FALSE(has_conflict(held, make_lock(kExclusive, 20, 30, 1)));
  EXPECT_FALSE(has_conflict(held, make_lock(kShared, 10, 19, 1)));
  EXPECT_FALSE(has_conflict(held, make_lock(kExclusive, 10, 19)));
  EXPECT_FALSE(has_conflict(make_lock(kExclusive, 10, 19), make_lock(kUnlocked, 10, 19, 1)));

  proto::FileLock of_other_client = make_lock(kExclusive, 10, 19);
  of_other_client.set_client_id(1);
  EXPECT_TRUE(has_conflict(held, of_other_client));
  of_other_client.set_is_flock(true);
  EXPECT_FALSE(has_conflict(held, of_other_client));
}

TEST(LockRangesTest, RandomRequestsLeaveOneLockForEachRunOfModes) {
  constexpr int kSize = 24;
  using Modes = std::array<std::array<proto::LockMode, kSize>, 2>;  // By owner and offset.
  Simulator random(1);
  Modes expected{};
  proto::FileLocks locks;
  for (int step = 0; step < 3000; ++step) {
    const int64_t owner = random.generate_integer(0, 1);
    const int64_t first = random.generate_integer(0, kSize - 1);
    const int64_t last = random.generate_integer(first, kSize - 1);
    const auto mode = static_cast<proto::LockMode>(random.generate_integer(kUnlocked, kExclusive));
    locks = apply_lock(locks, make_lock(mode, first, last, owner));
    std::fill_n(&expected[owner][first], last - first + 1, mode);

    Modes actual{};
    for (const proto::FileLock& lock : locks.locks()) {
      auto& modes = actual.at(lock.owner());
      if (lock.first_offset() > 0)
        ASSERT_NE(expected[lock.owner()][lock.first_offset() - 1], lock.mode()) << "step " << step;
      for (uint64_t offset = lock.first_offset(); offset <= lock.last_offset(); ++offset) {
        ASSERT_EQ(std::exchange(modes.at(offset), lock.mode()), kUnlocked) << "step " << step;
      }
    }
    ASSERT_EQ(actual, expected) << "step " << step;
  }
}

}  // namespace
}  // namespace hlfs
