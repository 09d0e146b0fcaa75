#include "storage/shared_sync.h"

#include <gtest/gtest.h>

#include "support/assertions.h"

namespace hlfs {
namespace {

// Returns whether `ticket` needed its own sync.
bool run_sync(SharedSync& shared_sync, uint64_t ticket) {
  bool has_synced = false;
  EXPECT_OK(shared_sync.sync_if_required(ticket, [&] {
    has_synced = true;
    return Status();
  }));
  return has_synced;
}

TEST(SharedSyncTest, OneSyncCoversEveryEarlierChange) {
  SharedSync shared_sync;
  const uint64_t first_ticket = shared_sync.get_ticket();
  const uint64_t second_ticket = shared_sync.get_ticket();
  EXPECT_TRUE(run_sync(shared_sync, first_ticket));
  EXPECT_FALSE(run_sync(shared_sync, second_ticket));
  EXPECT_TRUE(run_sync(shared_sync, shared_sync.get_ticket()));
}

TEST(SharedSyncTest, SyncDoesNotCoverChangeAfterItsStart) {
  SharedSync shared_sync;
  uint64_t later_ticket = 0;
  EXPECT_OK(shared_sync.sync_if_required(shared_sync.get_ticket(), [&] {
    later_ticket = shared_sync.get_ticket();
    return Status();
  }));
  EXPECT_TRUE(run_sync(shared_sync, later_ticket));
}

TEST(SharedSyncTest, UnfinishedOrFailedSyncCoversNothing) {
  SharedSync shared_sync;
  const uint64_t ticket = shared_sync.get_ticket();
  const auto fail_sync = []() -> Status { return make_error(ErrorCode::kIoError); };
  const auto fail_during_sync = [&] { return shared_sync.sync_if_required(ticket, fail_sync); };
  EXPECT_ERROR(shared_sync.sync_if_required(ticket, fail_during_sync), ErrorCode::kIoError);
  EXPECT_TRUE(run_sync(shared_sync, ticket));
}

}  // namespace
}  // namespace hlfs
