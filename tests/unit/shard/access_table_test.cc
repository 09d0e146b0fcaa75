#include "shard/access_table.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace hlfs {
namespace {

class AccessTableTest : public testing::Test {
 protected:
  AccessTableTest() {
    change_.mutable_set_attributes()->set_file_id(1);
    change_.mutable_sender()->set_client_id(1);
    other_.set_client_id(2);
    contact_.set_term(5);
    renew_contact();
  }

  void renew_contact() {
    simulator_.run_for(1ms);
    contact_.set_clock_ns(simulator_.get_time().time_since_epoch().count());
    simulator_.run_for(1ms);
  }
  void evict_accesses() {
    for (uint64_t file_id = 2; file_id < 20'000; ++file_id)
      table_.record_access(make_subject(SubjectKind::kFile, file_id), other_);
  }

  Simulator simulator_{1};
  AccessTable table_{simulator_, ShardId{0}, /*term=*/5, /*lease_duration=*/1s};
  proto::ShardRequest change_;
  proto::ShardRequest other_;
  proto::Sender::Contact& contact_ = *change_.mutable_sender()->add_contacts();
};

TEST_F(AccessTableTest, OwnAccessHidesNoAccessOfAnotherClient) {
  for (const auto* request : {&change_, &other_, &change_})
    table_.record_access(make_subject(SubjectKind::kFile, 1), *request);
  EXPECT_TRUE(table_.has_later_access(change_));
  renew_contact();
  table_.record_access(make_subject(SubjectKind::kFile, 1), change_);
  EXPECT_FALSE(table_.has_later_access(change_));
}

TEST_F(AccessTableTest, ContactOfAnotherTermProvesNothing) {
  EXPECT_FALSE(table_.has_later_access(change_));
  contact_.set_term(4);
  EXPECT_TRUE(table_.has_later_access(change_));
}

TEST_F(AccessTableTest, EvictedTakeoverCountsUntilTheNextContact) {
  change_.mutable_write()->set_file_id(1);
  table_.record_takeover(make_subject(SubjectKind::kFile, 1));
  EXPECT_TRUE(table_.has_later_access(change_));
  evict_accesses();
  EXPECT_TRUE(table_.has_later_access(change_));
  renew_contact();
  EXPECT_FALSE(table_.has_later_access(change_));
}

TEST_F(AccessTableTest, EvictedLeaseCountsUntilItsExpiry) {
  table_.record_access(make_subject(SubjectKind::kLease, 1), other_);
  evict_accesses();
  renew_contact();
  EXPECT_TRUE(table_.has_later_access(change_));
  simulator_.run_for(1s);
  renew_contact();
  EXPECT_FALSE(table_.has_later_access(change_));
}

}  // namespace
}  // namespace hlfs
