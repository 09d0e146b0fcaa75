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

TEST(BusyPollPolicyTest, PollsForAnExpectedEventUnlessDisabled) {
  for (const Duration limit : {0us, 500us}) {
    BusyPollPolicy policy(limit);
    policy.expect_event(kNow);
    EXPECT_EQ(policy.get_poll_duration(kNow), 2 * limit);
    EXPECT_EQ(policy.get_poll_duration(kNow + 2 * limit), 0s);
  }
}

TEST(BusyPollPolicyTest, HeartbeatsAndTheirRepliesDoNotStartPolling) {
  BusyPollPolicy policy(500us);
  for (int count = 0; count < 1000; ++count) {
    policy.record_wait(count % 3 == 0 ? 50ms : 100us);
    ASSERT_EQ(policy.get_poll_duration(kNow), 0s);
  }
}

// Returns the share of the time in yields, if each one lasts for `yield_duration`.
double get_yielded_share(Duration yield_duration) {
  BusyPollPolicy policy = make_busy_policy(500us);
  Duration yielded_time{};
  for (Instant now = kNow; now < kNow + 100s; now += yield_duration) {
    if (policy.get_poll_duration(now) == 0s) continue;
    policy.record_yield(now, now + yield_duration);
    yielded_time += yield_duration;
  }
  return std::chrono::duration<double>(yielded_time) / 100s;
}

TEST(BusyPollPolicyTest, RarelyPollsWhileOtherThreadsNeedTheProcessor) {
  EXPECT_EQ(get_yielded_share(100us), 1);
  EXPECT_NEAR(get_yielded_share(3ms), 0.05, 0.001);
}

TEST(BusyPollPolicyTest, OneLongYieldDoesNotPausePolling) {
  BusyPollPolicy policy = make_busy_policy(500us);
  policy.record_yield(kNow - 1s, kNow);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
}

TEST(BusyPollPolicyTest, LimitOfZeroDisablesPolling) { EXPECT_EQ(make_busy_policy(0s).get_poll_duration(kNow), 0s); }

}  // namespace
}  // namespace hlfs
