#include "production/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace hlfs {
namespace {

constexpr Instant kNow(10s);

BusyPollPolicy make_busy_policy(Duration limit) {
  BusyPollPolicy policy(limit);
  for (int count = 0; count < 100; ++count) policy.record_wait(50us);
  return policy;
}

TEST(BusyPollPolicyTest, PollsOnlyWhileWaitsAreShort) {
  EXPECT_EQ(BusyPollPolicy(500us).get_poll_duration(kNow), 0s);
  BusyPollPolicy policy = make_busy_policy(500us);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
  policy.record_wait(1h);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
  policy.record_wait(50ms);
  EXPECT_EQ(policy.get_poll_duration(kNow), 0s);
}

TEST(BusyPollPolicyTest, HeartbeatsAndTheirRepliesDoNotStartPolling) {
  BusyPollPolicy policy(500us);
  for (int count = 0; count < 1000; ++count) {
    policy.record_wait(count % 3 == 0 ? 50ms : 100us);
    ASSERT_EQ(policy.get_poll_duration(kNow), 0s);
  }
}

TEST(BusyPollPolicyTest, PausesAfterAnotherThreadHasTakenTheProcessor) {
  BusyPollPolicy policy = make_busy_policy(500us);
  policy.record_yield(kNow - 20us, kNow);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
  policy.record_yield(kNow - 3ms, kNow);
  EXPECT_EQ(policy.get_poll_duration(kNow + 30ms), 0s);
  EXPECT_EQ(policy.get_poll_duration(kNow + 100ms), 500us);
}

TEST(BusyPollPolicyTest, LimitOfZeroDisablesPolling) { EXPECT_EQ(make_busy_policy(0s).get_poll_duration(kNow), 0s); }

}  // namespace
}  // namespace hlfs
