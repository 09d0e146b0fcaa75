#include "namespace/lock_rows.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/memory_leadership.h"

namespace hlfs {
namespace {

constexpr FileId kFileId{7};

proto::FileLock make_lock(uint64_t client_id, proto::LockMode mode, uint64_t first_offset = 0,
                          uint64_t last_offset = 99) {
  proto::FileLock lock;
  lock.set_client_id(client_id);
  lock.set_mode(mode);
  lock.set_first_offset(first_offset);
  lock.set_last_offset(last_offset);
  return lock;
}

std::multiset<std::string> serialize_locks(const proto::FileLocks& locks) {
  std::multiset<std::string> values;
  for (const proto::FileLock& lock : locks.locks()) values.insert(lock.SerializeAsString());
  return values;
}

class LockRowsTest : public testing::Test {
 protected:
  // Returns false if another lock conflicts.
  bool change_lock(const proto::FileLock& requested) {
    Batch rows(store_);
    LockRows lock_rows(rows, kFileId);
    lock_rows.load_client(requested.client_id());
    if (lock_rows.find_conflict(requested)) return false;
    lock_rows.get_loaded_locks() = apply_lock(lock_rows.get_loaded_locks(), requested);
    lock_rows.save();
    rows.propose_writes();
    return true;
  }
  proto::FileLocks read_all_locks() {
    Batch rows(store_);
    LockRows lock_rows(rows, kFileId);
    const uint64_t lock_count = lock_rows.count_locks();
    lock_rows.load_all_clients();
    EXPECT_EQ(lock_count, lock_rows.get_loaded_locks().locks_size());
    return lock_rows.get_loaded_locks();
  }

  MemoryLeadership leadership_;
  ShardStore store_{leadership_, 1 << 20};
};

TEST_F(LockRowsTest, LogEntryOfASharedLockDoesNotGrowWithTheHolders) {
  for (uint64_t client_id = 1; client_id <= 3000; ++client_id) {
    ASSERT_TRUE(change_lock(make_lock(client_id, proto::LOCK_MODE_SHARED)));
    ASSERT_LT(leadership_.commands.back().ByteSizeLong(), 100);
  }
  EXPECT_FALSE(change_lock(make_lock(1, proto::LOCK_MODE_EXCLUSIVE)));
}

TEST_F(LockRowsTest, RandomRequestsGiveTheResultsOfTheSingleRowOfFormat2) {
  proto::FileLocks expected_locks;
  for (uint64_t client_id = 0; client_id < 4; ++client_id) {
    *expected_locks.add_locks() = make_lock(client_id, proto::LOCK_MODE_SHARED, 0, 10 * client_id);
  }
  leadership_.rows.values[make_file_key(kFileId, FileRow::kLocks)] = expected_locks.SerializeAsString();
  std::mt19937 generator(1);
  for (int index = 0; index < 5000; ++index) {
    const uint64_t client_id = generator() % 8;
    const auto mode = static_cast<proto::LockMode>(generator() % 3);
    const uint64_t offset = generator() % 100;
    const uint64_t length = generator() % (mode == proto::LOCK_MODE_UNLOCKED ? 100 : 10);
    const proto::FileLock requested = make_lock(client_id, mode, offset, offset + length);
    const bool is_granted = !find_conflict(expected_locks, requested);
    ASSERT_EQ(change_lock(requested), is_granted) << "index=" << index;
    if (is_granted) expected_locks = apply_lock(expected_locks, requested);
    ASSERT_EQ(serialize_locks(read_all_locks()), serialize_locks(expected_locks)) << "index=" << index;
    if (generator() % 4 == 0) leadership_.apply_all_entries();
  }
  for (uint64_t client_id = 0; client_id < 8; ++client_id) {
    ASSERT_TRUE(change_lock(make_lock(client_id, proto::LOCK_MODE_UNLOCKED, 0, 1000)));
  }
  leadership_.apply_all_entries();
  EXPECT_TRUE(leadership_.rows.values.empty());
}

}  // namespace
}  // namespace hlfs
