#include "client/held_locks.h"

#include <gtest/gtest.h>

namespace hlfs {
namespace {

TEST(HeldLocksTest, LockIsHeldUntilItsLastByteIsUnlocked) {
  HeldLocks locks;
  locks.record_lock({.first_offset = 10, .last_offset = 30}, 1);
  locks.remove_range({.first_offset = 11, .last_offset = 29});
  locks.remove_range({.first_offset = 0, .last_offset = 10});
  EXPECT_TRUE(locks.holds_lock());
  locks.remove_range({.first_offset = 30});
  EXPECT_FALSE(locks.holds_lock());
}

TEST(HeldLocksTest, LossLastsUntilEveryOwnerHasUnlocked) {
  HeldLocks locks;
  locks.record_lock({.owner = 1}, 1);
  locks.record_lock({.owner = 1, .is_flock = true}, 1);
  locks.mark_lost();
  locks.remove_range({.owner = 1});
  EXPECT_TRUE(locks.is_lost());
  locks.remove_range({.owner = 1, .is_flock = true});
  EXPECT_FALSE(locks.is_lost());
}

TEST(HeldLocksTest, RequestWithUnknownOutcomeIsUnlockedAtClose) {
  HeldLocks locks;
  locks.record_request({.owner = 7}, 1);
  EXPECT_FALSE(locks.holds_lock());
  ASSERT_EQ(locks.list_unlocks(1).size(), 1);
  EXPECT_EQ(locks.list_unlocks(1)[0].owner, 7);
}

TEST(HeldLocksTest, LockBelongsToTheHandleThatLastTookIt) {
  HeldLocks locks;
  locks.record_lock({.owner = 7}, 1);
  locks.record_lock({.owner = 7}, 2);
  EXPECT_TRUE(locks.list_unlocks(1).empty());
  EXPECT_EQ(locks.list_unlocks(2).size(), 1);
}

}  // namespace
}  // namespace hlfs
